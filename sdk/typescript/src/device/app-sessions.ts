/** When the sessions of a phone's app start and end. No call here follows a tap or a navigation, so no request does. */

import type { Device } from "./device.js";
import type { ListTracker } from "./visibility.js";

export const MIN_SESSION_MS = 10_000; // A very short session must not spend half of the day's privacy budget.

export interface AppConditions {
  /** False while the app is only inactive, because a tap can cause that, as with a payment sheet on iOS. */
  isInBackground(): boolean;
  isMetered(): boolean;
}

/** A session lasts from the feed's first appearance until the app enters the background, on whichever screen. */
export class AppSessions {
  private readonly trackers = new Set<ListTracker>();
  private hasShownFeed = false;
  private readonly sessionWaiters: (() => void)[] = [];

  constructor(
    readonly device: Device,
    private readonly app: AppConditions,
  ) {
    device.subscribe(() => device.setMetered(app.isMetered())); // Low Data Mode starts without an event.
  }

  /** Resolve once a session is running, which an app in the background delays. */
  enableSessions(): Promise<void> {
    if (!this.hasShownFeed) {
      this.hasShownFeed = true;
      void this.updateSession();
    }
    return new Promise((resolve) =>
      this.app.isInBackground() ? this.sessionWaiters.push(resolve) : resolve(),
    );
  }

  /** Let `tracker` time dwells whenever the app is in the foreground. */
  addTracker(tracker: ListTracker): void {
    tracker.setPaused(this.app.isInBackground());
    this.trackers.add(tracker);
  }

  removeTracker(tracker: ListTracker): void {
    tracker.setPaused(true);
    this.trackers.delete(tracker);
  }

  /** Call it whenever the device joins a network. */
  notifyOnline(): void {
    this.device.setMetered(this.app.isMetered());
    this.device.notifyOnline();
  }

  /** Call it whenever `isInBackground` changes. */
  async updateSession(): Promise<void> {
    const isInBackground = this.app.isInBackground();
    for (const tracker of this.trackers) tracker.setPaused(isInBackground);
    if (isInBackground) {
      await this.device.endSession();
      this.device.allowBackgroundUpload();
    } else if (this.hasShownFeed) {
      this.device.setMetered(this.app.isMetered());
      this.device.startSession();
      for (const resolve of this.sessionWaiters.splice(0)) resolve();
    }
  }
}
