import conformanceVectors from "../../conformance/vectors.json" with { type: "json" };

export const vectors: Record<string, { input: any; expected: any }[]> = conformanceVectors;
export const TOKEN: string = vectors.sync_requests[0].input.token;
export const OTHER_TOKEN: string = vectors.sync_requests[1].input.token;

export const fromHex = (hex: string) => Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16));
export const toHex = (bytes: Uint8Array) =>
  Array.from(bytes, (byte) => (256 + byte).toString(16).slice(1)).join("");
export const toSnakeCase = (name: string) => name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);

/** Return the body of the named response of the conformance sequence. */
export const getResponse = (name: string) =>
  fromHex(vectors.sync_sequences[0].input.responses.find((each: any) => each.name === name).body);
