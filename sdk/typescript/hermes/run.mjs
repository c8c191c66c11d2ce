// Runs a module in Hermes, React Native's engine. As a command: node hermes/run.mjs MODULE [INPUT.json]
import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { transformSync } from "@babel/core";
import { buildSync } from "esbuild";

const SDK_DIRECTORY = join(import.meta.dirname, "..");
const PLATFORM = { linux: "linux64", darwin: "osx", win32: "win64" }[process.platform];
const HERMES_PATH = join(SDK_DIRECTORY, `node_modules/hermes-engine-cli/${PLATFORM}-bin/hermes`);

/** Return the JSON value that the module prints. It can read `inputJson` as the global `input`. */
export async function runInHermes(modulePath, inputJson = "null") {
  const [{ text }] = buildSync({
    stdin: { contents: `import "./hermes/globals.js"; import "./${modulePath}";`, resolveDir: SDK_DIRECTORY },
    bundle: true,
    ignoreAnnotations: true,
    write: false,
    target: "es2016",
    supported: { bigint: true },
  }).outputFiles;
  // React Native's Babel preset applies the same two transforms.
  const plugins = [
    ["@babel/plugin-transform-classes", { loose: true }],
    "@babel/plugin-transform-block-scoping",
  ];
  const { code } = transformSync(text, { plugins, cwd: SDK_DIRECTORY, compact: false });
  const directory = mkdtempSync(join(tmpdir(), "splitrank-hermes-"));
  try {
    const path = join(directory, "main.js");
    writeFileSync(path, `var input = JSON.parse(${JSON.stringify(inputJson)});\n(function () {${code}})();`);
    const { stdout } = await promisify(execFile)(HERMES_PATH, ["-O", "-w", path], {
      maxBuffer: 1 << 28,
      timeout: 300_000,
    });
    if (!/^[[{]/.test(stdout)) throw new Error(`${modulePath} printed no JSON in Hermes: ${stdout}`);
    return JSON.parse(stdout);
  } finally {
    rmSync(directory, { recursive: true });
  }
}

if (process.argv[1] === import.meta.filename) {
  const [modulePath, inputPath] = process.argv.slice(2);
  console.log(JSON.stringify(await runInHermes(modulePath, inputPath && readFileSync(inputPath, "utf8"))));
}
