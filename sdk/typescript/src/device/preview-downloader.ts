/** Downloading previews. It starts only after a sync and stops with the session, whatever the shopper did. */

import { check } from "../protocol/framing.js";
import { sleep } from "./clock.js";
import type { Runner } from "./runner.js";

const TIMEOUT_MS = 60_000;
const MAX_PAUSE_MS = 100;

export class PreviewDownloader {
  private readonly loading: Promise<void>;
  private isDownloading = false;
  private controller?: AbortController;

  constructor(private readonly runner: Runner) {
    const { previews } = runner.state.images;
    const emitPreviews = () => runner.emit({ type: "previews" });
    const emitError = (error: unknown) => runner.emit({ type: "error", error });
    this.loading = previews.load().then((records) => {
      if (previews.hasPacks) emitPreviews();
      // No download waits for it, because its duration depends on how busy this thread is.
      previews.dropCorruptPacks(records, () => runner.isClosed, emitPreviews).catch(emitError);
    }, emitError);
  }

  /** Download files until none is missing, the day's budget is spent, or one fails. */
  async downloadPreviews(): Promise<void> {
    if (this.isDownloading) return;
    const { runner } = this;
    const { images, feed } = runner.state;
    this.isDownloading = true;
    try {
      for (await this.loading; runner.isInSession && !runner.isClosed;) {
        const network = runner.isMetered ? "metered" : "unmetered";
        const file = images.findPreviewFile(feed.pool, network);
        if (!file) break;
        const changes = await images
          .addPreviewFile(file, network, () => this.downloadFile(file.url))
          .finally(() => void runner.enqueue(() => runner.state.saveImageSpending()));
        if (runner.isClosed) break;
        runner.emit({ type: "previews" });
        await images.previews.saveRecords(changes).catch((error) => runner.emit({ type: "error", error }));
        // An immediate request would tell the image host whether this thread was busy with an event.
        await sleep(MAX_PAUSE_MS * Math.random());
      }
    } catch (error) {
      if (!runner.isClosed) runner.emit({ type: "error", error });
    } finally {
      this.isDownloading = false;
    }
  }

  abortDownload(): void {
    this.controller?.abort();
  }

  private downloadFile(pathOrUrl: string): Promise<Uint8Array> {
    const [gatewayUrl] = this.runner.gateways.rotate(0);
    const url = pathOrUrl.startsWith("/") ? gatewayUrl + pathOrUrl : pathOrUrl;
    const isAllowed = url.startsWith("https:") || (url.startsWith("http:") && gatewayUrl.startsWith("http:"));
    check(isAllowed, `previews need HTTPS, as the gateways have, got ${url}`);
    const controller = (this.controller = new AbortController());
    const timer = setTimeout(() => controller.abort(), TIMEOUT_MS);
    return this.runner.transport.download(url, controller.signal).finally(() => clearTimeout(timer));
  }
}
