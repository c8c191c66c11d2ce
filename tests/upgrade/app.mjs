// The app of app.py, on the TypeScript SDK of either release.
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const settings = JSON.parse(process.argv[2]);
const { Device } = await import(`data:text/javascript;base64,${readFileSync(settings.bundlePath, "base64")}`);
const eventTypes = new Set();
const drawUniform = Math.random;
const [minDraw, maxDraw] = settings.drawRange; // See BoundedRandom in app.py.
Math.random = () => minDraw + (maxDraw - minDraw) * drawUniform();

function printEvent({ uploadId, error, ...event }) {
  const values = { uploadId: uploadId && Buffer.from(uploadId).toString("hex"), error: error && `${error}` };
  console.log(JSON.stringify({ ...event, ...values }));
  eventTypes.add(event.type);
}

async function waitForEvent(type) {
  for (const deadline = Date.now() + 1000 * settings.timeoutSeconds; !eventTypes.has(type); await sleep(20))
    if (Date.now() > deadline) throw new Error(`no ${type} event`);
}

const mapValues = (records, convert) =>
  Object.fromEntries(Object.entries(records).map(([key, value]) => [key, convert(value)]));
const records = existsSync(settings.storagePath) ? JSON.parse(readFileSync(settings.storagePath)) : {};
const storage = {
  load: async () => mapValues(records, (text) => new Uint8Array(Buffer.from(text, "base64"))),
  async commit(changes) {
    const encoded = mapValues(changes, (bytes) => Buffer.from(bytes).toString("base64"));
    writeFileSync(settings.storagePath, JSON.stringify(Object.assign(records, encoded)));
  },
};
const device = await Device.open({
  gateways: settings.gateways,
  token: settings.token,
  storage,
  hasConsent: true,
  privacyLimits: { uploadEpsilon: 4, dailyEpsilon: settings.dailyEpsilon },
  fetch: settings.isOnline ? fetch : () => Promise.reject(new TypeError("offline")),
  onEvent: printEvent,
});
for (const step of settings.steps) {
  eventTypes.clear();
  if (step === "sync" || step === "fail_sync") {
    device.requestSync();
    await waitForEvent(step === "sync" ? "install" : "error");
  } else if (step === "upload") {
    device.allowBackgroundUpload();
    await waitForEvent("acknowledged");
  } else {
    device.startSession();
    const tiles = device.getNextTiles(1000);
    printEvent({ type: "tiles", tiles: tiles.map((t) => [t.itemId, t.category, t.price, t.isReranked]) });
    for (const tile of step === "browse" ? tiles.toReversed() : [])
      tile.category === settings.category ? device.recordTap(tile) : device.recordSkip(tile);
    await device.endSession();
  }
}
await device.close();
