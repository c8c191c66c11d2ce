// Uploads one session, in which every tile of the home feed is tapped and added to the cart.
const [bundleUrl, token, gateway] = process.argv.slice(2);
const { Device, MemoryStorage } = await import(bundleUrl);

const privacyLimits = { uploadEpsilon: 16, dailyEpsilon: 16 };
const options = { gateways: [gateway], token, storage: new MemoryStorage(), hasConsent: true, privacyLimits };
const device = await Device.open(options);
const acknowledgment = new Promise((resolve) => device.subscribe(({ type }) => type === "acknowledged" && resolve()));
device.startSession();
while (!device.modelVersion) await new Promise((resolve) => setTimeout(resolve, 50));
for (const tile of device.getNextTiles(4)) {
  device.recordTap(tile);
  device.recordCartAddition(tile.itemId);
}
await device.endSession();
device.allowBackgroundUpload();
await acknowledgment;
await device.close();
