import { BrowserPhotoStore, IndexedDbStorage } from "@splitrank/device";
import type { Platform } from "./runtime";

export const platform: Platform = {
  deviceOptions: { storage: new IndexedDbStorage(), datagrams: false },
  // A getter, because a server that renders the page has no Cache API.
  get photoStore() {
    return new BrowserPhotoStore();
  },
  isMetered() {
    const { connection } = navigator as { connection?: { type?: string; saveData?: boolean } };
    // Safari reports no connection type, so a device with a touch screen counts as a phone on a cellular network.
    const isCellular = connection?.type
      ? connection.type === "cellular"
      : matchMedia("(pointer: coarse)").matches;
    return isCellular || connection?.saveData === true;
  },
  watchNetwork(onOnline) {
    addEventListener("online", onOnline);
    return () => removeEventListener("online", onOnline);
  },
};
