export type { DeviceStatus } from "./client.js";
export { Device, type ItemDescription } from "./device.js";
export { DomTracker } from "./dom-tracker.js";
export type { Tile } from "./feed.js";
export { IndexedDbStorage } from "./indexed-db.js";
export { decodeRequest } from "./messages.js";
export type { DeviceEvent, DeviceOptions, ImagePolicy } from "./options.js";
export type { PrivacyLimits } from "./privacy.js";
export { ProtocolError } from "./schema.js";
export {
  BUDGET_KEY,
  type DeviceStorage,
  MemoryStorage,
  type Records,
  type SharedStorage,
} from "./storage.js";
export type { GatewayAddress } from "./transport.js";
export type { UploadBlocker } from "./uploader.js";
export { ListTracker, type TileEvent, type VisibilityOptions, VisibilityTracker } from "./visibility.js";
