// Runs one session on the bundled SDK, and prints each event as a JSON line. The first acknowledgment is lost.
const [bundleUrl, token, ...gateways] = process.argv.slice(2);
const { Device, MemoryStorage, createNodePlatform } = await import(bundleUrl);

const storage = new MemoryStorage();
const seenTypes = new Set();
let uploadAttemptCount = 0;

const platform = createNodePlatform();

function openSocket(host, port, onDatagram, onError) {
  let isLost = false;
  const socket = platform.openSocket(host, port, (datagram) => isLost || onDatagram(datagram), onError);
  const send = (datagram) => ((isLost = datagram[1] === 0 && ++uploadAttemptCount === 1), socket.send(datagram));
  return { ...socket, send };
}

function onEvent(event) {
  seenTypes.add(event.type);
  console.log(JSON.stringify({ ...event, uploadId: undefined, uploadAttemptCount }));
}

async function repeatUntil(eventType, action) {
  while (!seenTypes.has(eventType)) {
    action();
    await new Promise((resolve) => setTimeout(resolve, 500));
  }
}

const options = { gateways, token, storage, hasConsent: true, datagrams: { ...platform, openSocket }, onEvent };
let device = await Device.open(options);
await repeatUntil("install", () => (device.startSession(), device.requestSync()));
seenTypes.clear();
await repeatUntil("install", () => device.requestSync()); // The first datagram.
const tiles = device.getNextTiles(8);
tiles.forEach((tile, index) => (index === 3 ? device.recordDwell(tile, 6000) : device.recordSkip(tile)));
onEvent({ type: "tiles", titles: tiles.filter((tile) => tile.isReranked).map((tile) => tile.title) });
await device.close();

device = await Device.open(options);
await repeatUntil("acknowledged", () => device.allowBackgroundUpload());
await repeatUntil("outcome", () => device.requestSync());
await device.close();
