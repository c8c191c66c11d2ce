export type { DeviceEvent, DeviceOptions } from "./client.js";
export { Device } from "./device.js";
export type { Tile } from "./feed.js";
export { IndexedDbStorage } from "./indexed-db.js";
export { type GatewayAddress, decodeRequest } from "./messages.js";
export type { PrivacyLimits } from "./privacy.js";
export { ProtocolError } from "./schema.js";
export {
  BUDGET_KEY,
  type DeviceStorage,
  MemoryStorage,
  type Records,
  type SharedStorage,
} from "./storage.js";
