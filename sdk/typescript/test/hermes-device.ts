/** Two sessions and a restart in Hermes, which has no TextDecoder, TextEncoder, atob or crypto. */

import { Device, type DeviceEvent, type DeviceOptions, MemoryStorage } from "../src/index.js";
import { DatagramServer, TICKETS_HEADERS } from "./datagram-server.js";
import { answerRequest, createSlate } from "./gateway.js";
import { TOKEN } from "./support.js";

const errors: string[] = [];
const resolvers: Record<string, (value: unknown) => void> = {};
const waitForEvent = (type: DeviceEvent["type"]) => new Promise((resolve) => (resolvers[type] = resolve));

const datagramKinds = new Set<number>();
const server = new DatagramServer(() => createSlate({ keptBlockCount: 1, updates: [] }));
server.onRequest = (datagram) => datagramKinds.add(datagram[1]);

const options: DeviceOptions = {
  gateways: ["https://a.test"],
  token: TOKEN,
  storage: new MemoryStorage(),
  hasConsent: true,
  datagrams: server.platform,
  onEvent: (event) =>
    event.type === "error" ? errors.push(String(event.error)) : resolvers[event.type]?.(event),
  fetch: async (url, request): Promise<any> => ({
    status: 200,
    headers: new Map(Object.entries(TICKETS_HEADERS)),
    arrayBuffer: async () => answerRequest(String(url), request!.body as Uint8Array, createSlate()).buffer,
  }),
};

async function runSessions() {
  let device = await Device.open(options);
  device.startSession();
  await waitForEvent("install");
  await device.close();
  device = await Device.open({
    ...options,
    getRandomValues: (array) => array.map(() => 2 ** 32 * Math.random()),
  });
  device.startSession();
  await waitForEvent("install");
  const tapped = device.getNextTiles(4)[3];
  device.recordTap(tapped);
  const [next] = device.getNextTiles(1);
  await device.endSession();
  device.allowBackgroundUpload();
  await waitForEvent("acknowledged");
  await device.close();
  return { tapped, next, errors, datagramKinds: Array.from(datagramKinds) };
}

runSessions().then(
  (result) => console.log(JSON.stringify(result)),
  (error) => console.log(error.stack),
);
