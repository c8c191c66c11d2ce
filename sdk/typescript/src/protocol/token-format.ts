/** The public part of a device token. */

import { check } from "./framing.js";

const TOKEN_SIZE = 126;
const BASE64_DIGITS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

/** Decode URL-safe Base64 without `atob`, which React Native lacks. */
export function decodeBase64(encoded: string): Uint8Array {
  const digits = Array.from(encoded.split("=")[0], (digit) => BASE64_DIGITS.indexOf(digit));
  return Uint8Array.from({ length: Math.floor((3 * digits.length) / 4) }, (_, index) => {
    const digitIndex = Math.floor((4 * index) / 3);
    return ((digits[digitIndex] << 6) | digits[digitIndex + 1]) >> (4 - 2 * (index % 3));
  });
}

/** Return the wire form of a token as the shop's backend issues it. */
export function parseToken(token: string): Uint8Array {
  const expectedLength = (TOKEN_SIZE / 3) * 4;
  const trimmed = token.trim();
  check(
    trimmed.length === expectedLength && /^[\w-]+$/.test(trimmed),
    `token must be ${expectedLength} characters of URL-safe Base64, got ${trimmed.length} characters`,
  );
  return decodeBase64(trimmed);
}

export const getDeviceId = (token: Uint8Array) => token.subarray(2, 18);
