import { encodeCacheChanges } from "../src/device/cache-records.js";
import { runSteps } from "../src/device/clock.js";
import { failNetwork, phone } from "./phone.js";

/** Restart offline with the blocks of an earlier SDK, which have the parts before `partCount`. */
export async function restartWithParts(partCount: number) {
  const { cache } = phone.device["client"].state;
  await phone.device.close();
  const earlierCache = { ...cache, blocks: cache.blocks.map((block) => block.slice(0, partCount)) };
  await phone.storage.commit(runSteps(encodeCacheChanges(await phone.storage.load(), earlierCache)));
  phone.answer = failNetwork;
  await phone.restart();
}
