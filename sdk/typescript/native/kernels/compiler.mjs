// Moves each statement with the label `compiled` from a script to a C function.
import { readFileSync } from "node:fs";
import { parseSync, traverse } from "@babel/core";
import { Translator } from "./translator.mjs";

const LABEL = "compiled";

const readSibling = (name) => readFileSync(new URL(name, import.meta.url), "utf8");

/** Return the statement that calls the kernel `index`, or else runs `source`. */
function createCall(index, { numbers, arrays, assignedNumbers, assignedArrays, guards }, source) {
  const getSlot = (operand) => `kernelNumbers[${arrays.length + numbers.indexOf(operand)}]`;
  const values = arrays.map(
    (operand, arrayIndex) =>
      `(kernelNumbers[${arrayIndex}] = (kernelArray = ${operand})?.elementType) ? kernelArray : ` +
      `copyKernelArray(${arrayIndex}, kernelArray, ${assignedArrays.has(operand)})`,
  );
  return `if (${["usesKernels", ...guards].join(" && ")}) {
    const kernelNumbers = KERNEL_NUMBERS;
    let kernelArray;
    ${numbers.map((operand) => `${getSlot(operand)} = ${operand};`).join("\n")}
    callKernel(${[index, "kernelNumbers", ...values].join(", ")});
    ${[...assignedNumbers].map((operand) => `${operand.replaceAll("?.", ".")} = ${getSlot(operand)};`).join("\n")}
  } else ${source}`;
}

/** Return the script that calls the kernels, and their C source. `script` must be a bundle with one scope. */
export function compileKernels(script) {
  const [methods, statements] = [new Map(), []];
  traverse(parseSync(script, { configFile: false, babelrc: false }), {
    ClassMethod: (node) =>
      void methods.set(node.node.key.name, [...(methods.get(node.node.key.name) ?? []), node]),
    LabeledStatement: (node) => void (node.node.label.name === LABEL && statements.push(node)),
  });
  // The first translation finds the operands that the kernel assigns.
  const kernels = statements.map(
    (node) => new Translator(node, methods, new Translator(node, methods, new Set()).assignedNumbers),
  );
  for (const [index, { node }] of [...statements.entries()].reverse()) {
    const call = createCall(index, kernels[index], script.slice(node.body.start, node.end));
    if (statements[index + 1]?.node.start < node.end) throw new Error(`a kernel contains the label ${LABEL}`);
    script = `${script.slice(0, node.start)}{${call}}${script.slice(node.end)}`;
  }
  const functions = kernels.map(
    ({ code }, index) =>
      `static void kernel_${index}(double *restrict numbers, const Array *restrict arrays) {\n${code}}\n`,
  );
  const entries = kernels.map(
    ({ numbers, arrays }, index) => `{kernel_${index}, ${numbers.length}, ${arrays.length}}`,
  );
  const definitions = `${functions.join("\n")}\nstatic const Kernel kernels[] = {${entries.join(", ")}};\n`;
  return {
    script: readSibling("runtime.js") + script,
    source: readSibling("runtime.c").replace("// KERNELS\n", () => definitions),
  };
}
