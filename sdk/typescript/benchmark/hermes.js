import * as sdk from "../src/index.js";
import { createBenchmark } from "./measure.js";

/** Return the clock's next value, and the number of readings until it appears. */
function waitForTick() {
  const time = Date.now();
  let count = 0;
  while (Date.now() === time) count++;
  return [time + 1, count];
}

/** Hermes has only a millisecond clock, so the last fraction is measured by counting readings. */
function measureMs(work) {
  waitForTick();
  const [[, firstCount], [startTime, secondCount]] = [waitForTick(), waitForTick()];
  work();
  const [endTime, remainingCount] = waitForTick();
  return endTime - startTime - remainingCount / Math.max(firstCount, secondCount, remainingCount);
}

/** The statistics leave out array buffers, so those that `root` refers to are added. */
function countHeapBytes(root) {
  gc();
  let byteCount = HermesInternal.getInstrumentedStats().js_allocatedBytes;
  const objects = new Set([root]);
  objects.forEach((value) => {
    if (value instanceof ArrayBuffer) byteCount += value.byteLength;
    else if (ArrayBuffer.isView(value)) objects.add(value.buffer);
    else if (value && typeof value === "object") Object.values(value).forEach((each) => objects.add(each));
  });
  return byteCount;
}

let storage = new sdk.MemoryStorage();
const copyRecords = () =>
  Object.fromEntries(Object.entries(storage.records).map(([key, value]) => [key, value.slice()]));
const previews = new sdk.MemoryStorage();
const initialBytes = countHeapBytes();
const engine = {
  sdk,
  measureMs,
  waitForFrame() {},
  setUrgentTimer: setTimeout,
  createStorage: () => (storage = Object.assign(new sdk.MemoryStorage(copyRecords()), { previews })),
  countHeapBytes: (device) => countHeapBytes(device) - initialBytes,
};

async function runSteps({ options, fill, sessions }) {
  const results = [await createBenchmark(engine, options).fillLibrary(fill)];
  const { imageSizes } = results[0];
  for (const intervals of sessions)
    results.push(await createBenchmark(engine, options).runSession({ intervals, imageSizes }));
  return results;
}

runSteps(input).then(
  (results) => print(JSON.stringify(results)),
  (error) => (print(error.stack), quit()), // The device's timers would keep Hermes running.
);
