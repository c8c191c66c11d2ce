// The web APIs that need no host.
import { AbortController } from "abort-controller/dist/abort-controller.mjs";

const BASE64_CODES = Array.from("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/", (digit) =>
  digit.charCodeAt(0),
);
const codes = []; // Reused, because the native `btoa` of React Native allocates only its result.

Object.assign(globalThis, {
  AbortController,
  btoa(text) {
    const { length } = text;
    for (let index = 0, end = 0; index < length; index += 3) {
      const bits =
        (text.charCodeAt(index) << 16) | (text.charCodeAt(index + 1) << 8) | text.charCodeAt(index + 2);
      codes[end++] = BASE64_CODES[bits >> 18];
      codes[end++] = BASE64_CODES[(bits >> 12) & 63];
      codes[end++] = BASE64_CODES[(bits >> 6) & 63];
      codes[end++] = BASE64_CODES[bits & 63];
    }
    codes.length = 4 * Math.ceil(length / 3);
    return String.fromCharCode.apply(null, codes.fill("=".charCodeAt(0), Math.ceil((4 * length) / 3)));
  },
});
