/** Counts that the open tabs share at once. They depend on behaviour, so a change must cause no commit or storage event. */

const HANDOVER_TIMEOUT_MS = 250;
const EVENT_TYPES = ["focus", "visibilitychange", "freeze", "resume"];

/** A ranking cannot wait for other tabs, so only the tab with the lock may add to a count. It is the one in use. */
export class SharedCounts {
  hasLock = false;
  private readonly counts = new Map<string, number>();
  private channel?: BroadcastChannel;
  private leaveQueue?: () => void;

  /** Resolve once this tab has the lock, unless it is hidden or another tab does not answer. */
  async connect(channelName: string): Promise<void> {
    const channel = (this.channel = new BroadcastChannel(channelName));
    // A message without counts asks for them. If it is true, its sender also wants the lock.
    channel.onmessage = ({ data }: MessageEvent<Map<string, number> | boolean>) => {
      if (data instanceof Map)
        return data.forEach((count, key) => this.counts.set(key, Math.max(count, this.getCount(key))));
      channel.postMessage(this.counts);
      if (data && this.leaveQueue) void this.joinQueue();
    };
    for (const type of EVENT_TYPES) globalThis.addEventListener?.(type, this.handleLifecycle, true);
    const [grant, isVisible] = [this.joinQueue(), !globalThis.document?.hidden];
    channel.postMessage(isVisible);
    if (isVisible)
      await Promise.race([grant, new Promise((resolve) => setTimeout(resolve, HANDOVER_TIMEOUT_MS))]);
  }

  close(): void {
    for (const type of EVENT_TYPES) globalThis.removeEventListener?.(type, this.handleLifecycle, true);
    this.leaveQueue?.();
    this.channel?.close();
    this.channel = undefined;
  }

  getCount(key: string): number {
    return this.counts.get(key) ?? 0;
  }

  setCount(key: string, count: number): void {
    this.counts.set(key, count);
    this.channel?.postMessage(this.counts);
  }

  /** Return `hasLock`. Without it, a visible tab asks the others to queue behind it. */
  claimLock(): boolean {
    if (!this.hasLock && !globalThis.document?.hidden) this.channel?.postMessage(true);
    return this.hasLock;
  }

  /** Release the lock or cancel its request, and request it again. Resolve at the grant. */
  private joinQueue(): Promise<void> {
    this.leaveQueue?.();
    return new Promise((resolve) => {
      const controller = new AbortController();
      const release = new Promise<void>((releaseLock) => {
        this.leaveQueue = () => {
          [this.hasLock, this.leaveQueue] = [false, undefined];
          controller.abort();
          releaseLock();
        };
      });
      const { signal } = controller;
      const holdLock = () => ((this.hasLock ||= !signal.aborted), resolve(), release);
      navigator.locks.request(this.channel!.name, { signal }, holdLock).catch(() => {});
    });
  }

  private readonly handleLifecycle = ({ type }: Event) => {
    if (type === "freeze") return this.leaveQueue?.();
    if (type === "resume") void this.joinQueue();
    this.claimLock();
  };
}
