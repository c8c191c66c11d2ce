// The package's code for phones: a session, the background, and a restart without a network. It prints JSON.
import { Runtime } from "@splitrank/react-native/src/runtime.ts";
import { setTimeout as sleep } from "node:timers/promises";
import { jvm, setAppState } from "./expo-in-node.mjs";
import { nativeModule } from "@splitrank/react-native/src/native-module.ts";

const [token, ...gateways] = process.argv.slice(2);
const eventTypes = new Set();
const options = { gateways, token, hasConsent: true, minSessionMs: 0 };
const answeredSocketIds = new Set();
nativeModule?.addListener(
  "onSocketEvent",
  ({ socketId, datagram }) => datagram && answeredSocketIds.add(socketId),
);

async function repeatUntil(eventType, action = () => {}) {
  for (eventTypes.delete(eventType); !eventTypes.has(eventType); await sleep(200)) action();
}

async function runPhone() {
  let runtime = await Runtime.open(options);
  const { device } = runtime;
  const photoUrls = new Set();
  device.subscribe(({ type, urls }) => (eventTypes.add(type), urls && photoUrls.add(urls[0])));
  runtime.enableSessions();
  while (photoUrls.size < 40) await sleep(100);
  await repeatUntil("install", () => device.requestSync());
  device.recordTap(device.getNextTiles(4)[1]);
  const sessionStates = ["inactive", "active", "background"].map(
    (state) => (setAppState(state), device.isInSession),
  );
  await repeatUntil("acknowledged");
  await runtime.close();

  runtime = await Runtime.open({
    ...options,
    datagrams: false,
    fetch: () => Promise.reject(new TypeError("offline")),
  });
  const tiles = runtime.device.getNextTiles(8);
  const photos = await Promise.all(
    tiles.map(async ({ image }) => [image, await runtime.photos.readDataUrl(image)]),
  );
  await runtime.close();
  console.log(JSON.stringify({ sessionStates, photos, answeredSocketCount: answeredSocketIds.size }));
  if (jvm) jvm.stdin.end(); // It exits only if closing the sockets has ended their threads.
}

runPhone();
