/** The events that an app receives. */

import type { OUTCOME_STATUSES } from "../protocol/messages.js";

export type DeviceEvent =
  | { type: "install"; modelVersion: number }
  | { type: "queued" | "acknowledged"; uploadId: Uint8Array }
  | { type: "refused"; uploadId: Uint8Array; code: string }
  | { type: "outcome"; uploadId: Uint8Array; status: (typeof OUTCOME_STATUSES)[number]; version: number }
  | { type: "consent"; hasConsent: boolean }
  | { type: "previews" } // More have arrived, which `refreshTile` adds to the tiles on screen.
  | { type: "tokenRefused" }
  | { type: "error"; error: unknown };
