// The devices of benchmarks/pictures.py on this SDK. It prints whether each tile had a picture.
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const settings = JSON.parse(readFileSync(0, "utf8"));
const { bundle, gateways, tokens, rareItems, visitSeconds } = settings;
const { Device, MemoryStorage } = await import(
  `data:text/javascript;base64,${readFileSync(bundle, "base64")}`
);
const drawNormal = () => Math.sqrt(-2 * Math.log(1 - Math.random())) * Math.cos(2 * Math.PI * Math.random());

async function scrollRows({ device, results }, name, rowCount, pauseMs) {
  for (let row = 0; row < rowCount; row++) {
    if (row % 20 === 10 && rareItems.length) {
      const [itemId, category] = rareItems[Math.floor(Math.random() * rareItems.length)];
      device.recordView(itemId, { category });
    }
    await sleep(pauseMs);
    for (const tile of device.getNextTiles(4)) {
      device.recordDwell(tile, Math.exp(6.3 + drawNormal()));
      for (const key of row % 20 >= 10 && row % 20 < 13 ? [name, `${name}, rare`] : [name])
        (results[key] ??= []).push(Number(tile.preview !== ""));
    }
  }
}

let previewTime = 0;
async function runFirstSession(token) {
  const onEvent = ({ type }) => type === "previews" && (previewTime = performance.now());
  const device = await Device.open({ gateways, token, storage: new MemoryStorage(), onEvent });
  device.startSession();
  await device.waitForSlate(60_000);
  device.getNextTiles(8); // The first screen.
  const phone = { device, results: {} };
  await scrollRows(phone, "first session", settings.rowCount, 500);
  return phone;
}

const phones = await Promise.all(tokens.map(runFirstSession));
const getRealTime = Date.now;
for (let day = 0; day < settings.dayCount; day++) {
  Date.now = () => getRealTime() + day * 86_400_000;
  for (const { device } of phones) device.requestSync();
  do await sleep(1000 * visitSeconds);
  while (performance.now() - previewTime < 500 * visitSeconds);
}
for (const phone of phones) {
  await scrollRows(phone, "week", 100, 0);
  await phone.device.close();
}
console.log(JSON.stringify(phones.map(({ results }) => results)));
