/** The app's one device, whose sessions follow the app's state and network. */

import { Device, type DeviceOptions, PhotoCache, type PhotoStore } from "@splitrank/device";
import { AppSessions, MIN_SESSION_MS } from "@splitrank/device/dist/device/app-sessions.js";
import { AppState } from "react-native";
import { platform } from "./platform";

export interface Platform {
  deviceOptions: Pick<
    DeviceOptions,
    | "storage"
    | "datagrams"
    | "getRandomValues"
    | "isInForeground"
    | "setBackgroundTimer"
    | "getUptime"
    | "bootId"
  >;
  photoStore: PhotoStore;
  isMetered(): boolean;
  /** Call `onOnline` whenever the device joins a network, until the returned function is called. */
  watchNetwork(onOnline: () => void): () => void;
}

export type RuntimeOptions = Omit<DeviceOptions, "storage">;

export class Runtime extends AppSessions {
  private readonly unwatchNetwork = platform.watchNetwork(() => this.notifyOnline());
  private readonly subscription = AppState.addEventListener("change", () => this.updateSession());

  private constructor(
    device: Device,
    readonly photos: PhotoCache | undefined,
  ) {
    super(device, {
      isInBackground: () => AppState.currentState === "background",
      isMetered: platform.isMetered,
    });
  }

  static async open(options: RuntimeOptions): Promise<Runtime> {
    const device = await Device.open({ minSessionMs: MIN_SESSION_MS, ...platform.deviceOptions, ...options });
    // If the photo store is unreadable, tiles still have their previews.
    const photos = await PhotoCache.open(device, platform.photoStore, options.fetch).catch(
      (error) => void options.onEvent?.({ type: "error", error }),
    );
    return new Runtime(device, photos);
  }

  close(): Promise<void> {
    this.subscription.remove();
    this.unwatchNetwork();
    return this.device.close();
  }
}
