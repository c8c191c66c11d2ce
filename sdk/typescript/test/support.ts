import { readFileSync } from "node:fs";

export const vectors: Record<string, { input: any; expected: any }[]> = JSON.parse(
  readFileSync(new URL("../../conformance/vectors.json", import.meta.url), "utf8"),
);

export const fromHex = (hex: string) => Uint8Array.from(Buffer.from(hex, "hex"));
export const toHex = (bytes: Uint8Array) => Buffer.from(bytes).toString("hex");

/** Return the body of the named response of the conformance sequence. */
export const getResponse = (name: string) =>
  fromHex(vectors.sync_sequences[0].input.responses.find((each: any) => each.name === name).body);
