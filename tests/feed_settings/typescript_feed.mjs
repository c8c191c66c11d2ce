// Prints a device's arms and first tiles, from storage after a restart without a network.
const [bundleUrl, token, gateway] = process.argv.slice(2);
const { Device, MemoryStorage } = await import(bundleUrl);

const options = { gateways: [gateway], token, storage: new MemoryStorage(), hasConsent: false };
let device = await Device.open(options);
device.startSession();
while (!device.modelVersion) await new Promise((resolve) => setTimeout(resolve, 50));
await device.close();

device = await Device.open({ ...options, fetch: () => Promise.reject(new TypeError("offline")) });
device.startSession();
const tiles = device.getNextTiles(10).map((tile) => [tile.itemId, tile.label, tile.isReranked]);
console.log(JSON.stringify([device.experimentArms, tiles]));
await device.close();
