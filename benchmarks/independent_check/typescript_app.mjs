// The same app as python_app.py on the TypeScript SDK. Its storage compresses, as IndexedDB does.
import { renameSync, rmSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { deflateSync } from "node:zlib";

const [gateways, token, directory, hasConsent, dailyEpsilon] = JSON.parse(process.argv[2]);
const { Device } = await import(`${process.argv[3]}/src/splitrank/demo/storefront/static/splitrank.js`);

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

function browseFeed(isActive) {
  const durations = [];
  const timeCall = (name, ...parameters) => {
    const [start, usage] = [performance.now(), process.cpuUsage()];
    const result = device[name](...parameters);
    // Each of the two is an upper bound on the processor time of this thread.
    durations.push(Math.min((performance.now() - start) / 1e3, process.cpuUsage(usage).user / 1e6));
    return result;
  };
  for (let index = 0; isActive && index < 300; index++)
    device[index % 10 ? "hideItem" : "recordOrder"](`sku-${700 + index}`); // Fills the behaviour record.
  if (isActive) ["recordView", "hideItem", "recordOrder"].forEach((name, index) => timeCall(name, `sku-${index + 1}`));
  for (let count = isActive ? 40 : 0; count > 0; count--)
    timeCall("getNextTiles", 4).forEach((tile, index) => timeCall("recordDwell", tile, 3000 * index));
  const tiles = timeCall("getNextTiles", 1);
  return {
    is_reranked: tiles.map((tile) => tile.isReranked),
    image_urls: device.getPrefetchUrls(),
    longest_call_seconds: Math.max(...durations),
  };
}

function listTiles() {
  const [tiles, { cursor }] = [device.getNextTiles(40), device.client.state.cache];
  if (!tiles.length) return null;
  const names = ["itemId", "title", "category", "brand", "image", "regularPrice", "salePrice"];
  return [
    ...[cursor.modelVersion, cursor.catalogRevision, cursor.detailLag ?? 0],
    tiles.every((tile) => tile.isReranked),
    tiles[0].featureSpace,
    tiles.map((tile) => names.map((name) => tile[name])),
  ];
}

function onEvent({ type, uploadId, code, status, version }) {
  if (!uploadId) return;
  const formatHex = (bytes) => Buffer.from(bytes).toString("hex");
  const { queued, receipts } = device.client.state.queue;
  const getValues = {
    queued: ({ baseVersion, kind, payload } = queued.at(-1)) => [baseVersion, kind, formatHex(payload)],
    acknowledged: () => [formatHex(receipts.at(-1).receipt)],
    refused: () => [code],
    outcome: () => [["pending", "counted", "stale", "lost"].indexOf(status), version],
  }[type];
  events.push([Date.now() / 1e3, type, formatHex(uploadId), ...getValues()]);
}

const events = [];
const commands = { browseFeed, listTiles, popEvents: () => events.splice(0) };
Math.random = () => 0.5 + 2 ** -20 / 3; // Equal jitter on every device.
const datagrams = globalThis.WebSocket && false; // Like a browser, it then has no UDP.
const device = await Device.open({ gateways, token, storage, hasConsent, privacyLimits: { dailyEpsilon }, onEvent, datagrams, allowsWebSocket: true });
for await (const line of createInterface({ input: process.stdin })) {
  const [name, ...parameters] = JSON.parse(line);
  const method = name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
  console.log(JSON.stringify(method in commands ? commands[method](...parameters) : (void device[method](), null)));
}
await device.close();
