// Usage: node native/bundle.mjs ENTRY_POINT SCRIPT_FILE KERNEL_FILE
// Writes the one script that a native host evaluates, and the C source of the kernels that it calls.
import { mkdirSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import { buildSync, transformSync } from "esbuild";
import { compileKernels } from "./kernels/compiler.mjs";

const [entryPoint, scriptPath, kernelPath] = process.argv.slice(2);
const [{ text }] = buildSync({
  entryPoints: [entryPoint],
  bundle: true,
  format: "esm",
  ignoreAnnotations: true, // package.json declares no side effects, which would drop globals.ts.
  target: "es2022",
  write: false,
}).outputFiles;
const { script, source } = compileKernels(text);
// Both engines have class fields, which are faster than their replacement.
const options = { format: "iife", minify: true, target: "es2020", supported: { "class-field": true } };
for (const path of [scriptPath, kernelPath]) mkdirSync(dirname(path), { recursive: true });
writeFileSync(scriptPath, transformSync(`"use strict";${script}`, options).code);
writeFileSync(kernelPath, source);
