export type { DeviceEvent, DeviceOptions } from "./client.js";
export { Device } from "./device.js";
export type { Tile } from "./feed.js";
export { type GatewayAddress, decodeRequest } from "./messages.js";
export type { PrivacyLimits } from "./privacy.js";
export { ProtocolError } from "./schema.js";
export { BUDGET_KEY, type DeviceStorage, IndexedDbStorage, MemoryStorage, type Records } from "./storage.js";
