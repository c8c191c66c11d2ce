// Two sessions on the phone's storage, and a restart without a network. It prints JSON.
import { rmSync } from "node:fs";
import { Device } from "@splitrank/device";
import { platform } from "@splitrank/react-native/src/platform.ts";

const [token, ...gateways] = process.argv.slice(2);
const options = { ...platform.deviceOptions, gateways, token, hasConsent: true };

async function runSessions() {
  let device = await Device.open(options);
  let createdUploadCount = 0;
  await new Promise((resolve) => {
    device.subscribe(({ type }) => type === "install" && resolve());
    device.requestSync();
  });
  await device.close();

  device = await Device.open({ ...options, fetch: () => Promise.reject(new TypeError("offline")) });
  const offlineTileCount = device.getNextTiles(8).length;
  for (let index = 0; index < 2; index++) {
    const previousCount = device.getStatus().queuedUploadCount;
    device.startSession();
    await device.endSession();
    createdUploadCount += device.getStatus().queuedUploadCount - previousCount;
  }
  if (process.env.DELETED_PATH) rmSync(process.env.DELETED_PATH);
  await device.setConsent(false); // The next run starts with an empty queue.
  await device.close();
  console.log(JSON.stringify({ createdUploadCount, offlineTileCount }));
}

runSessions();
