export type { Device, GivenItem, ListedTile, SurfaceFilter, Tile } from "@splitrank/device";
export { type FeedOptions, useFeed } from "./use-feed";
export { type ProviderProps, SplitRankProvider, useDevice, useRelatedItems, useReset } from "./provider";
export { TilePicture } from "./tile-picture";
