// With IS_KILLED, it queues an upload and exits during a logout. It prints the number of queued uploads.
import { writeSync } from "node:fs";
import { Device } from "@splitrank/device";
import { platform } from "@splitrank/react-native/src/platform.ts";

const [token, ...gateways] = process.argv.slice(2);
const options = { ...platform.deviceOptions, gateways, token, hasConsent: true };

async function runPhone() {
  const device = await Device.open(options);
  if (process.env.IS_KILLED) {
    device.startSession();
    await device.waitForSlate(120_000);
    await device.endSession();
  }
  writeSync(1, `${device.getStatus().queuedUploadCount}`);
  if (process.env.IS_KILLED) void device.reset();
  else await device.close();
  process.exit();
}

runPhone();
