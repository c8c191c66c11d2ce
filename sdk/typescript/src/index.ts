export type { DeviceStatus } from "./device/client.js";
export { Device } from "./device/device.js";
export type { GivenItem, ItemDescription } from "./device/given-items.js";
export type { SurfaceFilter } from "./device/surface-filter.js";
export type { Surface } from "./device/surfaces.js";
export { DomTracker } from "./device/dom-tracker.js";
export type { Tile } from "./device/feed.js";
export type { PersonalSlateStatus } from "./device/personal-slate.js";
export type { RelatedItem } from "./device/product-page.js";
export { IndexedDbStorage } from "./device/indexed-db.js";
export { decodeRequest } from "./protocol/messages.js";
export type { DeviceOptions, ImagePolicy } from "./device/options.js";
export type { DeviceEvent } from "./device/observer.js";
export type { PrivacyLimits } from "./privacy/randomizer.js";
export { ProtocolError } from "./protocol/framing.js";
export {
  BUDGET_KEY,
  type DeviceStorage,
  MemoryStorage,
  type Records,
  type SharedStorage,
} from "./device/storage.js";
export type { GatewayAddress } from "./device/gateways.js";
export { createNodePlatform } from "./device/node.js";
export type { DatagramPlatform, DatagramSocket } from "./device/transport.js";
export type { UploadBlocker } from "./device/uploader.js";
export {
  ListTracker,
  type TileEvent,
  type VisibilityOptions,
  VisibilityTracker,
} from "./device/visibility.js";
export { BrowserPhotoStore } from "./device/browser-photos.js";
export { type Photo, PhotoCache, type PhotoStore } from "./device/photos.js";
export { type ListedTile, TileList } from "./device/tile-list.js";
