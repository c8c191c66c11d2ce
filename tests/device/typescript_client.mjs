// Runs one session on the bundled SDK, and prints each event as a JSON line. The first acknowledgment is lost.
const [bundleUrl, token, ...gateways] = process.argv.slice(2);
const { Device, MemoryStorage } = await import(bundleUrl);

const storage = new MemoryStorage();
const seenTypes = new Set();
let uploadAttemptCount = 0;

async function fetchLosingFirstAcknowledgment(url, options) {
  const response = await fetch(url, options);
  if (url.endsWith("/uploads") && response.ok && ++uploadAttemptCount === 1) throw new TypeError("response lost");
  return response;
}

function onEvent(event) {
  if (event.type !== "install" || event.modelVersion > 1) seenTypes.add(event.type); // Version 2 has the network.
  console.log(JSON.stringify({ ...event, uploadId: undefined, uploadAttemptCount }));
}

async function repeatUntil(eventType, action) {
  while (!seenTypes.has(eventType)) {
    action();
    await new Promise((resolve) => setTimeout(resolve, 500));
  }
}

const options = { gateways, token, storage, hasConsent: true, fetch: fetchLosingFirstAcknowledgment, onEvent };
let device = await Device.open(options);
await repeatUntil("install", () => (device.startSession(), device.requestSync()));
const tiles = device.getNextTiles(8);
tiles.forEach((tile, index) => (index === 3 ? device.recordDwell(tile, 6000) : device.recordSkip(tile)));
onEvent({ type: "tiles", titles: tiles.filter((tile) => tile.isReranked).map((tile) => tile.title) });
await device.close();

device = await Device.open(options);
await repeatUntil("acknowledged", () => device.allowBackgroundUpload());
await repeatUntil("outcome", () => device.requestSync());
await device.close();
