// Usage: node native/bundle.mjs ENTRY_POINT OUTPUT_FILE. Writes the one script that a native host evaluates.
import { buildSync } from "esbuild";

const [entryPoint, outfile] = process.argv.slice(2);
buildSync({
  entryPoints: [entryPoint],
  outfile,
  bundle: true,
  minify: true,
  ignoreAnnotations: true, // package.json declares no side effects, which would drop globals.ts.
  target: "es2020",
});
