/** Counts that the open tabs share at once. They depend on behaviour, so a change must cause no commit or storage event. */

export class SharedCounts {
  private readonly counts = new Map<string, number>();
  private channel?: BroadcastChannel;

  /** A message without counts asks the other tabs for theirs. */
  connect(channelName: string): void {
    const channel = (this.channel = new BroadcastChannel(channelName));
    channel.onmessage = ({ data }: MessageEvent<Map<string, number> | null>) =>
      data
        ? data.forEach((count, key) => this.counts.set(key, Math.max(count, this.getCount(key))))
        : channel.postMessage(this.counts);
    channel.postMessage(null);
  }

  close(): void {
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
}
