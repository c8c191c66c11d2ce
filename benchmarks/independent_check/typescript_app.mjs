// The same app as python_app.py on the TypeScript SDK. Its storage compresses, as IndexedDB does.
import { readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { deflateSync } from "node:zlib";
import { recordEvent, runCommand } from "./typescript_commands.mjs";

const [gateways, token, directory, hasConsent, dailyEpsilon] = JSON.parse(process.argv[2]);
const { Device } = await import(`${process.argv[3]}/src/splitrank/demo/storefront/static/splitrank.js`);

// The process's time includes the compiler's threads, and the elapsed time includes the other devices.
globalThis.readThreadSeconds = () => parseInt(readFileSync("/proc/thread-self/schedstat", "utf8")) / 1e9;

const storage = {
  load: async () => ({}),
  async commit(changes) {
    const files = Object.entries(changes).map(([key, value]) => [`${directory}/${encodeURIComponent(key)}`, value]);
    try {
      for (const [path, value] of files) writeFileSync(`${path}.new`, deflateSync(value));
      for (const [path] of files) renameSync(`${path}.new`, path);
    } finally {
      for (const [path] of files) rmSync(`${path}.new`, { force: true });
    }
  },
};

const onEvent = (event) => recordEvent(device, event);
const datagrams = globalThis.WebSocket && false; // Like a browser, it then has no UDP.
const device = await Device.open({ gateways, token, storage, hasConsent, privacyLimits: { dailyEpsilon }, onEvent, datagrams, allowsWebSocket: true });
for await (const line of createInterface({ input: process.stdin })) console.log(JSON.stringify(runCommand(device, line)));
await device.close();
