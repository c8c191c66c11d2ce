/** Which images to prefetch. No input of this module depends on behaviour, so no image request does. */

import { type ImagePolicy, checkCount } from "./options.js";
import { CACHED_IMAGE_BONUS, PREVIEW_BONUS } from "../model/ranking.js";
import { PreviewCache, type PreviewFile, matchesPackName } from "./previews.js";
import { MemoryStorage } from "./storage.js";
import { BURY } from "../protocol/messages.js";
import { type Pool, getDisplay } from "./candidates.js";
import { DAY_SECONDS } from "../privacy/randomizer.js";
import { type Parsed, check, defineRecord, float, hashText, uint32 } from "../protocol/framing.js";
import { getUnixTime } from "./clock.js";

const FIRST_PREFETCH_COUNT = 4; // Until an image is reported, their sizes may be far above the reservation.
const MAX_PREFETCH_COUNT = 64; // Each URL must be inflated, on the thread that draws the feed.
const SLATE_PREFETCH_COUNT = 16; // Slates change at every sync, so the rest of the budget goes to the library.
const PERSONAL_PREFETCH_COUNT = 64;
const PREVIEW_BUDGET_SHARE = 7 / 8; // Of a day's bytes. A photo costs as much as 40 previews.
const RETRY_INSTALL_COUNT = 10; // Until an image is listed again; 1 after its first failure.

/** The bytes of one day since the Unix epoch, by network. */
export const ImageSpending = defineRecord({ day: uint32, metered: float, unmetered: float });
export type ImageSpending = Parsed<typeof ImageSpending>;
type Network = "metered" | "unmetered";

const createSpending = (day: number): ImageSpending => ({ day, metered: 0, unmetered: 0 });

/** The app owns the image files, and reports which it has. */
export class ImagePlanner {
  storedSpending = createSpending(0); // Of all tabs.
  onErase?: (urls: string[]) => void; // The app must delete their images.
  mustRepeatErasure = false; // At `setCachedImages`, because the app may not have completed it.
  private readonly erasedUrls = new Set<string>(); // `recordImage` has not yet returned them.
  private readonly revokedNetworks = new Map<string, Network>(); // By URL of a reservation before an erasure.
  private unsavedSpending = createSpending(0);
  private readonly cachedHashes = new Set<number>();
  private readonly cached = new Map<string, { hash: number; byteCount: number }>(); // Oldest first.
  private cachedBytes = 0;
  private revision = 0; // It changes with `cached`.
  // By row: 1 with a picture, -1 without, 0 if not yet known. A lookup in the large maps misses the CPU's caches.
  private pictureStates?: { pool: Pool; revision: number; states: Int8Array };
  private retainedHashes = new Set<number>();
  private readonly reservations = new Map<string, { network: Network; byteCount: number }>();
  private readonly retryCounters = new Map<number, number>(); // By hash: the slate counter of its next attempt.
  private readonly failedHashes = new Set<number>();
  private slateCounter = 0;
  private hasPathFailed = false; // Like `arePreviewsPostponed`, until the next install.
  private arePreviewsPostponed = false;

  constructor(
    private policy: ImagePolicy,
    readonly previews = new PreviewCache(new MemoryStorage(), 0),
  ) {}

  private get hasAnonymousPath(): boolean {
    return this.policy.hasAnonymousPath && !this.hasPathFailed;
  }

  get isErasurePending(): boolean {
    return this.mustRepeatErasure || this.erasedUrls.size > 0;
  }

  getPictureFields(url: string) {
    return {
      canShowImage: url !== "" && (this.hasAnonymousPath || this.cached.has(url)),
      preview: this.previews.hasPacks ? this.previews.getPreview(url) : "",
    };
  }

  /** It is 0 if a picture makes no difference. */
  get pictureBonus(): number {
    if (this.hasAnonymousPath) return 0;
    return this.previews.hasPacks ? PREVIEW_BONUS : this.cached.size && CACHED_IMAGE_BONUS;
  }

  addPictureBonus(pool: Pool, rows: Int32Array, scores: Float64Array): void {
    const { previews, pictureBonus: bonus } = this;
    if (bonus === 0) return;
    const revision = this.revision + previews.revision;
    if (this.pictureStates?.pool !== pool || this.pictureStates.revision !== revision)
      this.pictureStates = { pool, revision, states: new Int8Array(pool.isListed.length) };
    const { states } = this.pictureStates;
    let unknownCount = 0;
    const unknownIndexes = new Int32Array(rows.length);
    compiled: for (let index = rows.length - 1; index >= 0; index--)
      if (states[rows[index]] > 0) scores[index] += bonus;
      else if (states[rows[index]] === 0) unknownIndexes[unknownCount++] = index;
    for (const index of unknownIndexes.subarray(0, unknownCount))
      if ((states[rows[index]] = this.hasPicture(pool, rows[index]) ? 1 : -1) > 0) scores[index] += bonus;
  }

  recordInstall(): void {
    this.hasPathFailed = this.arePreviewsPostponed = false;
  }

  recordAnonymousPathFailure(): void {
    this.hasPathFailed = true;
  }

  findPreviewFile(pool: Pool, network: Network): PreviewFile | undefined {
    const file = this.previews.getNextFile(pool.cache.cursor.rules?.previewIndexUrl ?? "");
    const isAffordable = file && file.maxBytes <= this.getFreeBytes(network, PREVIEW_BUDGET_SHARE);
    return isAffordable && !this.arePreviewsPostponed ? file : undefined;
  }

  /** A failed download costs a tenth of its reservation, so that an outage leaves most of the budget. */
  async addPreviewFile(file: PreviewFile, network: Network, download: () => Promise<Uint8Array>) {
    let byteCount = Math.floor(file.maxBytes / 10);
    const spending = this.unsavedSpending;
    spending[network] += file.maxBytes;
    try {
      const content = await download();
      byteCount = content.length;
      check(
        !file.name || (await matchesPackName(content, file.name)),
        `the digest of ${file.url} differs from its name`,
      );
      return this.previews.addFile(file, content);
    } catch (error) {
      this.arePreviewsPostponed = true;
      throw error;
    } finally {
      spending[network] += byteCount - file.maxBytes;
    }
  }

  /** Return the spending to store and a function to call once it is stored, or undefined if nothing changed. */
  exportSpending(): [ImageSpending, () => void] | undefined {
    const unsaved = this.unsavedSpending;
    const { day, metered, unmetered } = unsaved;
    if (!metered && !unmetered) return undefined;
    const spending = {
      day,
      metered: this.getSpentBytes("metered"),
      unmetered: this.getSpentBytes("unmetered"),
    };
    const markSaved = () => {
      this.storedSpending = spending;
      unsaved.metered -= metered;
      unsaved.unmetered -= unmetered;
    };
    return [spending, markSaved];
  }

  setCachedImages(pool: Pool, urls: string[], byteCounts: number[]): void {
    byteCounts.forEach((byteCount) => checkCount("byteCount", byteCount));
    this.revision++;
    this.cached.clear();
    this.cachedHashes.clear();
    this.cachedBytes = 0;
    // This delays the first tile, so the common prefix is hashed only once.
    let prefix = urls[0]?.match(/^[ -~]*/)![0] ?? "";
    for (const url of urls) while (!url.startsWith(prefix)) prefix = prefix.slice(0, -1);
    const prefixHash = hashText(prefix);
    urls.forEach((url, index) =>
      this.addImage(url, byteCounts[index], hashText(url, prefixHash, prefix.length)),
    );
    if (this.mustRepeatErasure) this.eraseSlateImages(pool);
    this.mustRepeatErasure = false;
  }

  /** Call it after a slate was erased. The images stay that a device without the earlier slates would have prefetched first. */
  eraseSlateImages(pool: Pool): void {
    this.reservations.forEach(({ network, byteCount }, url) => {
      this.unsavedSpending[network] -= byteCount;
      this.revokedNetworks.set(url, network);
    });
    for (const each of [this.reservations, this.retryCounters, this.failedHashes]) each.clear();
    this.findMissingRows(pool, this.cached.size);
    const urls = this.listCachedUrls(false);
    urls.forEach(this.removeImage);
    for (const url of urls) this.erasedUrls.add(url);
    this.mustRepeatErasure = true;
    this.onErase?.(urls);
  }

  listUrls(pool: Pool, network: Network): string[] {
    const mustAwaitPreviews = this.findPreviewFile(pool, network) && network === "metered";
    this.startDay();
    this.slateCounter = pool.cache.slateCounter;
    this.retryCounters.forEach(
      (counter, hash) => counter <= this.slateCounter && this.retryCounters.delete(hash),
    );
    const { policy, cached } = this;
    const meanBytes = cached.size > 0 ? Math.ceil(this.cachedBytes / cached.size) || 1 : policy.maxImageBytes;
    const byteCount = Math.max(policy.maxImageBytes, meanBytes);
    const urls = [...this.reservations].filter(([, each]) => each.network === network).map(([url]) => url);
    const maxCount =
      urls.length + cached.size + this.failedHashes.size > 0 ? MAX_PREFETCH_COUNT : FIRST_PREFETCH_COUNT;
    const canList = () =>
      urls.length < maxCount && !mustAwaitPreviews && byteCount <= this.getFreeBytes(network);
    for (const row of canList()
      ? this.findMissingRows(pool, Math.floor(policy.cacheBytes / meanBytes))
      : []) {
      const url = getDisplay(pool, row).image;
      if (urls.includes(url)) continue;
      urls.push(url);
      this.reservations.set(url, { network, byteCount });
      this.revokedNetworks.delete(url);
      this.unsavedSpending[network] += byteCount;
      if (!canList()) break;
    }
    return urls;
  }

  /** Replace the reservation of `url` by `byteCount`, and return the URLs to evict. */
  recordImage(url: string, byteCount: number, isCached: boolean): string[] {
    checkCount("byteCount", byteCount);
    const [reservation, revokedNetwork] = [this.reservations.get(url), this.revokedNetworks.get(url)];
    if (this.revokedNetworks.delete(url)) this.unsavedSpending[revokedNetwork!] += byteCount;
    // An image that the app fetched for its own reasons, such as a tap, must not change the list.
    if (!reservation) return isCached && !this.cached.has(url) ? [url] : [];
    this.reservations.delete(url);
    this.unsavedSpending[reservation.network] += byteCount - reservation.byteCount;
    if (!isCached) return (this.recordFailure(hashText(url)), []);
    this.addImage(url, byteCount);
    // The app may already have downloaded one that is listed again.
    const erasedUrls = [...this.erasedUrls].filter(
      (each) => !this.reservations.has(each) && this.erasedUrls.delete(each) && !this.cached.has(each),
    );
    return this.cachedBytes > this.policy.cacheBytes ? erasedUrls.concat(this.evictImages()) : erasedUrls;
  }

  /** Return the URLs to evict, which are a quarter of the cached bytes. */
  shrinkCache(): string[] {
    if (this.cachedBytes > 0)
      this.policy = { ...this.policy, cacheBytes: Math.floor(0.75 * this.cachedBytes) };
    return this.evictImages();
  }

  /** A photo beyond the library's leading slots came from a slate, which may be an earlier shopper's. */
  private hasPicture({ columns, slotCount }: Pool, row: number): boolean {
    const hash = columns.imageHash[row];
    return (
      this.previews.findPack(hash) !== undefined ||
      ((row < this.cached.size || row >= slotCount) && this.cachedHashes.has(hash))
    );
  }

  private startDay(): void {
    const day = Math.floor(getUnixTime() / DAY_SECONDS);
    if (day === this.unsavedSpending.day) return;
    this.unsavedSpending = createSpending(day);
    this.reservations.clear();
  }

  private getFreeBytes(network: Network, budgetShare = 1): number {
    this.startDay();
    return budgetShare * this.policy[`${network}DailyBytes`] - this.getSpentBytes(network);
  }

  private getSpentBytes(network: Network): number {
    const { storedSpending, unsavedSpending } = this;
    return (
      unsavedSpending[network] + (storedSpending.day === unsavedSpending.day ? storedSpending[network] : 0)
    );
  }

  private addImage(url: string, byteCount: number, hash = hashText(url)): void {
    this.cachedBytes += byteCount - (this.cached.get(url)?.byteCount ?? 0);
    this.cached.set(url, { hash, byteCount });
    this.cachedHashes.add(hash);
    this.revision++;
  }

  private recordFailure(hash: number): void {
    this.postponeImage(hash, this.failedHashes.has(hash) ? RETRY_INSTALL_COUNT : 1);
    this.failedHashes.add(hash);
  }

  private postponeImage(hash: number, installCount = RETRY_INSTALL_COUNT): void {
    this.retryCounters.set(hash, this.slateCounter + installCount);
  }

  /** Return the rows whose image should be fetched, among those with the best `maxImageCount` images. */
  private findMissingRows(
    { slateRows, personalRows, campaigns, isListed, columns: { imageHash } }: Pool,
    maxImageCount: number,
  ): number[] {
    const retained = (this.retainedHashes = new Set());
    const rows = [];
    const lists = [slateRows, ...campaigns.map((each) => (each.action === BURY ? [] : each.rows))];
    const firstRows = lists.flatMap((list) => [...list.slice(0, SLATE_PREFETCH_COUNT)]);
    firstRows.push(...personalRows.filter((row) => isListed[row]).slice(0, PERSONAL_PREFETCH_COUNT));
    for (let index = -firstRows.length; index < isListed.length && retained.size < maxImageCount; index++) {
      const row = index < 0 ? firstRows[firstRows.length + index] : index;
      const hash = imageHash[row];
      if (!hash || !isListed[row] || retained.has(hash)) continue;
      retained.add(hash);
      if (!this.cachedHashes.has(hash) && !this.retryCounters.has(hash)) rows.push(row);
    }
    return rows;
  }

  private evictImages(): string[] {
    const evicted = [];
    for (const url of [...this.listCachedUrls(false), ...this.listCachedUrls(true).reverse()]) {
      if (this.cachedBytes <= this.policy.cacheBytes) break;
      evicted.push(url);
      this.postponeImage(this.removeImage(url));
    }
    return evicted;
  }

  private listCachedUrls(isRetained: boolean): string[] {
    return [...this.cached.keys()].filter(
      (url) => this.retainedHashes.has(this.cached.get(url)!.hash) === isRetained,
    );
  }

  /** Return the hash of `url`. */
  private readonly removeImage = (url: string): number => {
    const { hash, byteCount } = this.cached.get(url)!;
    this.cached.delete(url);
    this.cachedHashes.delete(hash);
    this.cachedBytes -= byteCount;
    this.revision++;
    return hash;
  };
}
