/** Refusals: the JSON body of every response whose status is not 200. */

import { decodeText, text, uint32 } from "./framing.js";

const MAX_REFUSAL_BYTES = 8192;
const PERMANENT_REFUSAL_STATUSES = new Map([
  ["malformed", 400],
  ["too_large", 413],
  ["unknown_version", 422],
  ["conflict", 409],
  ["stale", 410],
  ["expired", 410],
]);

export const BALANCED_ATTEMPT_COUNT = 7;

export interface Refusal {
  status: number;
  code: string; // Empty for an error page that no gateway wrote, such as a proxy's.
  retryAfterMs: number;
  isPermanent: boolean; // For an upload: delete it.
  storeUrls?: string[]; // Only from an isolated gateway, which answers once these and all others are tried.
  isBalanced?: boolean; // A load balancer chooses the node, so its failover has more attempts.
}

/** A datagram has no `httpStatus`, so its code implies one. */
export function decodeRefusal(body: Uint8Array, httpStatus?: number): Refusal {
  try {
    const fields = JSON.parse(decodeText(body.subarray(0, MAX_REFUSAL_BYTES)));
    const { code, retry_after_ms = 0, is_isolated, store_urls = [] } = fields;
    const status = httpStatus ?? PERMANENT_REFUSAL_STATUSES.get(code) ?? 503;
    const isPermanent = PERMANENT_REFUSAL_STATUSES.get(code) === status;
    return {
      status,
      code: text.parse(code),
      retryAfterMs: uint32.parse(retry_after_ms),
      isPermanent,
      isBalanced: fields.is_balanced,
      storeUrls: is_isolated ? store_urls.map(text.parse) : undefined,
    };
  } catch {
    return { status: httpStatus ?? 502, code: "", retryAfterMs: 0, isPermanent: false };
  }
}
