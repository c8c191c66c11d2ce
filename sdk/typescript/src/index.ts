export { Device, type ItemDescription } from "./device.js";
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
