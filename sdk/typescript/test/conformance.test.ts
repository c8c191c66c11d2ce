import { expect, test } from "vitest";
import { runInHermes } from "../hermes/run.mjs";
import { evaluators } from "./evaluators.js";
import { vectors } from "./support.js";

const TOLERANCE = 2e-4;

/** Return `actual` with each number that is within the tolerance replaced by the expected one. */
function snapNumbers(actual: any, expected: any): unknown {
  if (typeof actual === "number") return Math.abs(actual - expected) <= TOLERANCE ? expected : actual;
  if (Array.isArray(actual)) return actual.map((value, index) => snapNumbers(value, expected?.[index]));
  if (typeof actual !== "object" || actual === null) return actual;
  return Object.fromEntries(
    Object.entries(actual).map(([key, value]) => [key, snapNumbers(value, expected?.[key])]),
  );
}

for (const [section, cases] of Object.entries(vectors)) {
  test.each(cases)(`${section} case %#`, ({ input, expected }) => {
    expect(snapNumbers(evaluators[section](input), expected)).toEqual(expected);
  });
}

test("every case gives the same result in Hermes", async () => {
  const expected = Object.values(vectors).map((cases) => cases.map((each) => each.expected));
  expect(snapNumbers(await runInHermes("test/hermes-conformance.ts"), expected)).toEqual(expected);
}, 120_000);
