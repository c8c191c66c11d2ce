/** The installed package's datagram code in Hermes, with a scripted gateway in place of the native module. */

import { Device, MemoryStorage } from "../../../examples/expo/node_modules/@splitrank/device";
import { createDatagramPlatform } from "../../../examples/expo/node_modules/@splitrank/react-native/src/datagrams.ts";
import { DatagramServer, TICKETS_HEADERS } from "../../typescript/test/datagram-server.js";
import { answerRequest, createSlate } from "../../typescript/test/gateway.js";
import { TOKEN } from "../../typescript/test/support.js";

const server = new DatagramServer(() => createSlate({ keptBlockCount: 1, updates: [] }));
// On a loaded machine, the default margin of 40 ms would start an early retry on a second socket.
const retry = { initialBackoffMs: 30_000, maxBackoffMs: 30_000, hedgeDelayMs: 2000, hedgeBudgetPercent: 0 };
const [sockets, listeners] = [new Map(), new Set<Function>()];
const nativeModule = {
  encrypt: server.platform.encrypt,
  decrypt: (...values) => server.platform.decrypt(...values) ?? null,
  addListener: (_, listener) => (listeners.add(listener), { remove: () => listeners.delete(listener) }),
  openSocket(socketId, host, port) {
    const onDatagram = (datagram) => listeners.forEach((listener) => listener({ socketId, datagram }));
    sockets.set(
      socketId,
      server.platform.openSocket(host, port, onDatagram, () => {}),
    );
  },
  sendDatagram: (socketId, datagram) => sockets.get(socketId).send(datagram),
  closeSocket: (socketId) => sockets.get(socketId).close(),
};
// A copy with a wrong tag precedes each part.
server.transmit = (parts) =>
  parts.flatMap((part) => [part.map((byte, index) => byte ^ +(index === part.length - 1)), part]);

async function syncTwice() {
  let httpRequestCount = 0;
  const { drawBytes, getNetworkName } = server.platform;
  const device = await Device.open({
    gateways: ["https://a.test"],
    token: TOKEN,
    storage: new MemoryStorage(),
    datagrams: createDatagramPlatform(nativeModule, { drawBytes, getNetworkName }),
    fetch: async (url, { body }) => ({
      status: 200,
      headers: new Map(Object.entries(TICKETS_HEADERS)),
      arrayBuffer: async () => (httpRequestCount++, answerRequest(url, body, createSlate({ retry })).buffer),
    }),
  });
  for (let index = 0; index < 2; index++)
    await new Promise((resolve) => {
      device.subscribe(({ type }) => type === "install" && resolve(undefined));
      device.requestSync();
    });
  await device.close();
  return { httpRequestCount, socketCount: sockets.size, listenerCount: listeners.size };
}

syncTwice().then(
  (result) => console.log(JSON.stringify(result)),
  (error) => console.log(error.stack),
);
