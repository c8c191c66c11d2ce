import { encodeCacheChanges } from "../src/device/cache-records.js";
import { runSteps } from "../src/device/clock.js";
import { failNetwork, phone } from "./phone.js";

/** Close the device, and store the blocks of an earlier SDK, which have the parts before `partCount`. */
export async function storeEarlierBlocks(partCount: number) {
  const { cache } = phone.device["client"].state;
  await phone.device.close();
  const earlierCache = { ...cache, blocks: cache.blocks.map((block) => block.slice(0, partCount)) };
  await phone.storage.commit(runSteps(encodeCacheChanges(await phone.storage.load(), earlierCache)));
}

/** Restart offline with such blocks. */
export async function restartWithParts(partCount: number) {
  await storeEarlierBlocks(partCount);
  phone.answer = failNetwork;
  await phone.restart();
}
