import { expect, test } from "vitest";
import { HashSet, createHashSlots } from "../src/model/hash-sets.js";
import { createRandom } from "./random-library.js";
import { listSeeds } from "./seeds.js";

test.each(listSeeds(8, 1))("a hash set has the keys of a bounded Set, with seed %i", (seed) => {
  const draw = createRandom(seed);
  const keys = [0, 2 ** 32 - 1, ...Array.from({ length: 300 }, () => draw(2 ** 16) * 2 ** (draw(2) * 16))];
  const [maxSize, expected] = [1 + draw(200), new Set<number>()];
  const actual = new HashSet(maxSize);
  for (let step = 0; step < 1000; step++) {
    const [key, choice] = [keys[draw(keys.length)], draw(400)];
    if (choice === 0) (actual.clear(), expected.clear());
    else if (choice < 100) expect(actual.delete(key)).toBe(expected.delete(key));
    else if ((actual.add(key), expected.add(key).size > maxSize)) expected.delete([...expected][0]);
    for (const slots of [actual, createHashSlots([...expected])])
      expect(keys.filter((each) => slots.hasKey(each) !== expected.has(each))).toEqual([]);
  }
  expect([...actual.values]).toEqual([...expected]);
});
