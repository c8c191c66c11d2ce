/** Android and iOS. A build for the web takes platform.web.ts instead. */

import { getRandomValues } from "expo-crypto";
import { Paths } from "expo-file-system";
import * as Network from "expo-network";
import { AppState } from "react-native";
import { createDatagramPlatform } from "./datagrams";
import { nativeModule } from "./native-module";
import type { Platform } from "./runtime";
import { SqlitePhotoStore, SqliteStorage } from "./sqlite";

let networkType: Network.NetworkStateType | undefined;
let ipAddress = "";

const getNetworkName = () => `${networkType} ${ipAddress}`;
const drawBytes = (count: number) => getRandomValues(new Uint8Array(count));

function setNativeTimer(callback: () => void, delayMs: number): () => void {
  let isCancelled = false;
  void nativeModule!.sleep!(delayMs).then(() => isCancelled || callback());
  return () => void (isCancelled = true);
}

export const platform: Platform = {
  deviceOptions: {
    // Backups leave out the cache directory too, but the operating system may empty it.
    storage: new SqliteStorage(nativeModule?.getNoBackupDirectory() ?? Paths.cache.uri),
    datagrams: nativeModule?.encrypt
      ? createDatagramPlatform(nativeModule, { drawBytes, getNetworkName })
      : false,
    getRandomValues,
    isInForeground: () => AppState.currentState !== "background",
    setBackgroundTimer: nativeModule?.sleep && setNativeTimer,
    getUptime: nativeModule?.getUptime && (() => nativeModule!.getUptime!()),
    bootId: nativeModule?.getBootId?.(),
  },
  photoStore: new SqlitePhotoStore(Paths.cache.uri),
  isMetered: () => nativeModule?.isNetworkMetered() ?? networkType !== Network.NetworkStateType.WIFI,
  watchNetwork(onOnline) {
    const handleState = async ({ type, isConnected }: Network.NetworkState) => {
      networkType = type;
      ipAddress = await Network.getIpAddressAsync().catch(() => "");
      if (isConnected) onOnline();
    };
    Network.getNetworkStateAsync().then(handleState, () => {});
    const subscription = Network.addNetworkStateListener(handleState);
    return () => subscription.remove();
  },
};
