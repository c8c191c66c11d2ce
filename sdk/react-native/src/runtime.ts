/** The app's one device and its sessions. No call here follows a tap or a navigation, so no request does. */

import { Device, type DeviceOptions, PhotoCache, type PhotoStore, type ListTracker } from "@splitrank/device";
import { AppState } from "react-native";
import { platform } from "./platform";

const MIN_SESSION_MS = 10_000; // A very short session must not spend half of the day's privacy budget.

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

/** A session lasts from the feed's first appearance until the app enters the background, on whichever screen. */
export class Runtime {
  readonly trackers = new Set<ListTracker>();
  private hasShownFeed = false;
  private readonly sessionWaiters: (() => void)[] = [];
  private readonly unwatchNetwork: () => void;
  private readonly subscription = AppState.addEventListener("change", () => this.updateSession());

  private constructor(
    readonly device: Device,
    readonly photos: PhotoCache | undefined,
  ) {
    this.unwatchNetwork = platform.watchNetwork(() => {
      device.setMetered(platform.isMetered());
      device.notifyOnline();
    });
    device.subscribe(() => device.setMetered(platform.isMetered())); // Low Data Mode starts without an event.
  }

  static async open(options: RuntimeOptions): Promise<Runtime> {
    const device = await Device.open({ minSessionMs: MIN_SESSION_MS, ...platform.deviceOptions, ...options });
    // If the photo store is unreadable, tiles still have their previews.
    const photos = await PhotoCache.open(device, platform.photoStore, options.fetch).catch(
      (error) => void options.onEvent?.({ type: "error", error }),
    );
    return new Runtime(device, photos);
  }

  get isInBackground(): boolean {
    return AppState.currentState === "background";
  }

  /** Resolve once a session is running, which an app in the background delays. */
  enableSessions(): Promise<void> {
    if (!this.hasShownFeed) {
      this.hasShownFeed = true;
      void this.updateSession();
    }
    return new Promise((resolve) => (this.isInBackground ? this.sessionWaiters.push(resolve) : resolve()));
  }

  close(): Promise<void> {
    this.subscription.remove();
    this.unwatchNetwork();
    return this.device.close();
  }

  /** The state "inactive" continues the session, because a tap can cause it, as with a payment sheet on iOS. */
  private async updateSession(): Promise<void> {
    for (const tracker of this.trackers) tracker.setPaused(this.isInBackground);
    if (this.isInBackground) {
      await this.device.endSession();
      this.device.allowBackgroundUpload();
    } else if (this.hasShownFeed) {
      this.device.setMetered(platform.isMetered());
      this.device.startSession();
      for (const resolve of this.sessionWaiters.splice(0)) resolve();
    }
  }
}
