/** The C that the kernel compiler writes, against Node on the same statements. */

import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { runInNewContext } from "node:vm";
import { expect, onTestFinished, test } from "vitest";
import { compileKernels } from "../native/kernels/compiler.mjs";
import { createRandom } from "./random-library.js";
import { listSeeds } from "./seeds.js";

// It reads the kernel's index, each buffer's size and the buffers, and writes the buffers back.
const MAIN = `#include <stdio.h>
#include <stdlib.h>
int main(int count, char **values) {
  KernelBuffer buffers[MAX_KERNEL_BUFFER_COUNT];
  for (int index = 0; index < count - 2; index++) {
    buffers[index] = (KernelBuffer){malloc(atoi(values[index + 2])), atoi(values[index + 2])};
    if (fread(buffers[index].bytes, 1, buffers[index].size, stdin) != buffers[index].size) return 1;
  }
  if (!splitrank_call_kernel(atoi(values[1]), buffers, count - 2)) return 1;
  for (int index = 0; index < count - 2; index++) fwrite(buffers[index].bytes, 1, buffers[index].size, stdout);
}`;
const TYPES = ["Int8", "Uint8", "Uint16", "Int32", "Uint32", "Float32", "Float64"];
const NUMBERS = [
  "0",
  "1",
  "2",
  "3",
  "31",
  "33",
  "0.5",
  "2.75",
  "300",
  "4294967295",
  "3e10",
  "1e20",
  "NaN",
  "Infinity",
];
const OPERATORS = "+ - * / & | ^ << >> >>> && ||".split(" ");

/** Return the value of `source` with the kernels, and the number of their calls. */
function runCompiled(source) {
  const directory = mkdtempSync(join(tmpdir(), "splitrank-kernels-"));
  onTestFinished(() => rmSync(directory, { recursive: true }));
  const [compiled, program] = [compileKernels(source), join(directory, "main")];
  writeFileSync(`${program}.c`, compiled.source + MAIN);
  const headerDirectory = join(import.meta.dirname, "../native/kernels");
  const checks = ["-fsanitize=undefined,float-cast-overflow", "-fno-sanitize-recover=all"];
  execFileSync("cc", [...checks, "-I", headerDirectory, "-o", program, `${program}.c`, "-lm"]);
  let callCount = 0;
  const callKernel = (index, ...arrays) => {
    const buffers = arrays.map((each) => Buffer.from(each.buffer, each.byteOffset, each.byteLength));
    const sizes = buffers.map((each) => each.length);
    let output = execFileSync(program, [index, ...sizes].map(String), { input: Buffer.concat(buffers) });
    for (const buffer of buffers) output = output.subarray(output.copy(buffer));
    callCount++;
  };
  return [runInNewContext(compiled.script, { callKernel }), callCount];
}

function drawExpression(draw, depth) {
  const pick = (values) => values[draw(values.length)];
  const next = () => drawExpression(draw, depth - 1);
  const getElement = () => `array${pick(TYPES)}[${next()}]`;
  if (depth === 0) return pick([...NUMBERS, "outer", "record.field", "local"]);
  return pick([
    ...Array(4).fill(() => `(${next()} ${pick(OPERATORS)} ${next()})`),
    () => `(${next()} ${pick(["<", "<=", ">", ">=", "===", "!=="])} ${next()} ? ${next()} : ${next()})`,
    () => `(!${next()} ? -${next()} : ~${next()})`,
    () => `(${getElement()} * 1)`, // An element outside the array is undefined, which only arithmetic makes NaN.
    () =>
      `(${pick([getElement, () => "outer", () => "record.field"])()} ${pick(["=", "+=", "||="])} ${next()})`,
    () => pick(["(local++)", "(--outer)", "(arrayUint8[1]++)"]),
    () => `Math.${pick(["abs", "sqrt", "fround"])}(${next()})`,
    () => `Math.${pick(["min", "max"])}(${next()}, ${next()})`,
    () => `sumUntil(arrayInt32, ${next()})`,
  ])();
}

test.each(listSeeds(3, 1))("random expressions have the values of JavaScript, with seed %i", (seed) => {
  const draw = createRandom(seed);
  const statements = Array.from(
    { length: 150 },
    (_, index) =>
      `results[${index}] = ${drawExpression(draw, 3)}; outer = record.field = local = ${index % 4};`,
  );
  const source = `
    ${TYPES.map((type) => `const array${type} = ${type}Array.of(1, -2, 300.5, 0);`).join("\n")}
    const [results, record] = [new Float64Array(150), { field: 2 }];
    let outer = 3;
    function sumUntil(values, limit, start = 1) {
      for (let index = 0, sum = start; index < values.length; index++) if ((sum += values[index]) > limit) return sum;
      return -1;
    }
    compiled: { let local = 1; ${statements.join("\n")} }
    [results, ${TYPES.map((type) => `array${type}`)}, outer, record.field].join(" ");`;
  expect(runCompiled(source)).toEqual([runInNewContext(source), 1]);
});

test("a method runs compiled only for an instance of its class, and a plain array is read-only", () => {
  const source = `
    class Counter { count = 0; addValue(value) { this.count += value; } }
    function addAll(counter, values) { compiled: for (let i = 0; i < values.length; i++) counter.addValue(values[i]); }
    const [counter, other] = [new Counter(), { count: 1, addValue(value) { this.count *= value; } }];
    [counter, other].map((each) => (addAll(each, [3, 4]), each.count)).join();`;
  expect(runCompiled(source)).toEqual(["7,12", 1]);
  expect(() => runCompiled("const values = [1]; compiled: values[0] = 2;")).toThrow("typed array");
});

test.each([
  ["compiled: for (const each of values);", "ForOfStatement"],
  ["compiled: values[0] = 7 % 2;", "does not support %"],
  ["compiled: values.sort();", "unique name"],
  ["function run(callback) { compiled: callback(); }", "top-level function"],
  ["function run() { compiled: return; }", "cannot return"],
  ["for (;;) compiled: break;", "innermost loop"],
  ["const read = () => values[0]; function run(values) { compiled: read(); }", "shadows"],
])("%s is refused", (source, reason) => {
  expect(() => compileKernels(`const values = new Int32Array(1); ${source}`)).toThrow(reason);
});
