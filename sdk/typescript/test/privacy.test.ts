// The randomizers draw from the operating system, so these bounds are six standard deviations wide.
import { expect, test } from "vitest";
import { computeDotProduct } from "../src/model/features.js";
import {
  type RandomSource,
  computeKeepThreshold,
  computeSigma,
  generateCodebook,
  generateRow,
  randomizeComparison,
  randomizeDelta,
} from "../src/privacy/randomizer.js";
import { runSteps } from "../src/device/clock.js";

const CODEBOOK = { mechanism: 0, epsilon: 4, clipNorm: 2 };
const DEVICE_ID = new Uint8Array(16);
const ROWS = runSteps(generateCodebook(CODEBOOK, DEVICE_ID, 1, 3));
const SAMPLE_COUNT = 3000;

const random: RandomSource = (array) => crypto.getRandomValues(array);

function expectFrequencies(draw: () => Uint8Array, probabilities: number[]) {
  const counts = probabilities.map(() => 0);
  for (let sample = 0; sample < SAMPLE_COUNT; sample++) counts[draw()[0]]++;
  expect(counts).toHaveLength(probabilities.length);
  probabilities.forEach((probability, index) => {
    const deviation = Math.sqrt(SAMPLE_COUNT * probability * (1 - probability));
    expect(Math.abs(counts[index] - SAMPLE_COUNT * probability)).toBeLessThan(6 * deviation);
  });
}

test.each([
  { norm: 50, keptShare: 1 },
  { norm: 1, keptShare: 0.75 },
])(
  "a delta of norm $norm selects its best codeword through randomized response",
  ({ norm, keptShare }) => {
    const delta = [0.6 * norm, 0, -0.8 * norm];
    const alignments = [...Array(16).keys()].map(
      (index) => (index % 2 ? -1 : 1) * computeDotProduct(generateRow(DEVICE_ID, 1, index >> 1, 3), delta),
    );
    const best = alignments.indexOf(Math.max(...alignments));
    const keep = computeKeepThreshold(4, 16) / 2 ** 32;
    const probabilities = alignments.map(
      (_, index) =>
        (1 - keep) / 16 + keep * (index === best ? keptShare : index === (best ^ 1) ? 1 - keptShare : 0),
    );
    expectFrequencies(() => runSteps(randomizeDelta(delta, CODEBOOK, ROWS, random)), probabilities);
  },
  60_000,
);

test.each([0, NaN, Infinity])(
  "a delta of %f gives a uniform codeword",
  (value) => {
    expectFrequencies(
      () => runSteps(randomizeDelta([value, 0, 0], CODEBOOK, ROWS, random)),
      Array(16).fill(1 / 16),
    );
  },
  60_000,
);

test("a comparison is a randomized bit", () => {
  const truthful = Math.E / (1 + Math.E);
  expectFrequencies(() => randomizeComparison(0.3, 1, random), [1 - truthful, truthful]);
  expectFrequencies(() => randomizeComparison(-0.3, 1, random), [truthful, 1 - truthful]);
  expectFrequencies(() => randomizeComparison(0, 1, random), [0.5, 0.5]);
});

test("the Gaussian mechanism adds noise of the declared deviation to the clipped delta", () => {
  const sigma = computeSigma(4);
  const payloads = Array.from({ length: SAMPLE_COUNT }, () =>
    runSteps(randomizeDelta([-1000], { ...CODEBOOK, mechanism: 1 }, [], random)),
  );
  const residuals = payloads.map((payload) => (new Int8Array(payload)[0] * (1 + 5 * sigma)) / 127 + 1);
  const mean = residuals.reduce((sum, value) => sum + value) / SAMPLE_COUNT;
  const deviation = Math.hypot(...residuals) / Math.sqrt(SAMPLE_COUNT);
  expect(Math.abs(mean)).toBeLessThan((6 * sigma) / Math.sqrt(SAMPLE_COUNT));
  expect(Math.abs(deviation / sigma - 1)).toBeLessThan(6 / Math.sqrt(2 * SAMPLE_COUNT));
});
