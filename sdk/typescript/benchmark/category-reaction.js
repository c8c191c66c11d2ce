// The trials of benchmarks/category_reaction.py on this SDK. It prints how many devices passed in each category.
import { readFileSync } from "node:fs";

const { bundle, gateways, tokens, categories, skippedCategory, seed, maxSyncCount } = JSON.parse(
  readFileSync(0, "utf8"),
);
const { Device, MemoryStorage } = await import(
  `data:text/javascript;base64,${readFileSync(bundle, "base64")}`
);

let state = seed + 1;
const drawUniform = () => (state = (state * 48271) % 2147483647) / 2147483647;
const drawNormal = () => Math.sqrt(-2 * Math.log(drawUniform())) * Math.cos(2 * Math.PI * drawUniform());
const chooseOne = (values) => values[Math.floor(drawUniform() * values.length)];

async function openFullDevice(token) {
  let resolveInstall;
  const onEvent = ({ type }) => type === "install" && resolveInstall();
  const device = await Device.open({ gateways, token, storage: new MemoryStorage(), onEvent });
  for (let syncCount = 0; syncCount < maxSyncCount && device.libraryFraction < 1; syncCount++)
    await new Promise((resolve) => ((resolveInstall = resolve), device.requestSync()));
  return device;
}

async function countRelatedTiles(device, skippedTiles, target) {
  await device.endSession();
  device.startSession();
  device.hideItem(target.itemId);
  for (let rowCount = Math.floor(6 * drawUniform()); rowCount > 0; rowCount--)
    for (const tile of device.getNextTiles(4)) device.recordDwell(tile, Math.exp(6.3 + drawNormal()));
  for (let index = 0; index < 3; index++) device.recordSkip(chooseOne(skippedTiles));
  device.recordDwell(target, 6000);
  const nextTiles = [4, 4, 4].flatMap((count) => device.getNextTiles(count));
  device.unhideItem(target.itemId);
  return nextTiles.filter((tile) => tile.category === target.category).length;
}

const passCounts = Object.fromEntries(categories.map((category) => [category, 0]));
let tiles;
for (const token of tokens) {
  const device = await openFullDevice(token);
  tiles ??= device.getNextTiles(100_000);
  const skippedTiles = tiles.filter((tile) => tile.category.endsWith(skippedCategory));
  for (const category of categories) {
    const target = chooseOne(tiles.filter((tile) => tile.category === category));
    if (target && (await countRelatedTiles(device, skippedTiles, target)) >= 3) passCounts[category]++;
  }
  await device.close();
}
console.log(JSON.stringify(passCounts));
