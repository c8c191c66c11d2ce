/** Downloading the packs that the last response listed, within the app's budget. */

import {
  NO_BYTES,
  areBytesEqual,
  check,
  computeLongDigest,
  defineRecord,
  encodeFrame,
  formatHex,
  joinBytes,
  uint53,
} from "../protocol/framing.js";
import { MAX_PACK_BYTES, PACKS_PATH, type PackReference } from "../protocol/messages.js";
import type { Runner } from "./runner.js";
import type { Attempt } from "./scheduler.js";
import { type Records } from "./storage.js";
import { readRecord } from "./records.js";
import { getUnixTime } from "./clock.js";

const MAX_CDN_FAILURE_COUNT = 2;
const CDN_RETRY_SECONDS = 2;
const UNMETERED_DAILY_BYTES = 100_000_000; // Only a faulty server reaches it.
const MAX_ERROR_PAGE_BYTES = 8192;
const DAY_SECONDS = 86400;

const PackSpending = defineRecord({ day: uint53, metered: uint53, unmetered: uint53 });

const countBytes = (parts: Uint8Array[]) => parts.reduce((sum, part) => sum + part.length, 0);
const isSamePack = (first?: PackReference, second?: PackReference) =>
  first !== undefined && second !== undefined && areBytesEqual(first.digest, second.digest);

/** Only the next response can apply a pack, so downloads are kept in memory. */
export class PackDownloader {
  cdnFailureCount = 0;
  private references: PackReference[] = [];
  private contents: Uint8Array[] = []; // Of the leading packs, verified.
  private chunks: Uint8Array[] = []; // Of the next pack.
  private spending;
  private hasDownloaded = false;

  constructor(
    private readonly runner: Runner,
    private readonly meteredDailyBytes: number,
  ) {
    const stored = readRecord(runner.state.store.records, "packSpending", PackSpending);
    this.spending = stored ?? { day: 0, metered: 0, unmetered: 0 };
  }

  /** Return the downloaded ones of the installed response's leading packs. Another tab may have installed it. */
  listContents(): Uint8Array[] {
    const { packs } = this.runner.state.cache.cursor;
    const contents = packs.map(
      (pack) => this.contents[this.references.findIndex((each) => isSamePack(each, pack))],
    );
    return contents.slice(0, [...contents, undefined].indexOf(undefined));
  }

  /** Start downloading what is missing of the installed response's packs. */
  adoptList(): void {
    const previous = this.references[this.contents.length];
    [this.contents, this.references] = [this.listContents(), this.runner.state.cache.cursor.packs];
    if (!isSamePack(previous, this.references[this.contents.length])) this.discardDownload();
    if (this.references.length > 0) this.runner.scheduler.request("pack");
  }

  private dropList(): void {
    [this.references, this.contents] = [[], []];
    this.discardDownload();
  }

  get isComplete(): boolean {
    return this.contents.length > 0 && this.contents.length === this.references.length;
  }

  /** Whether a pack is missing, and the budget allows it. */
  get canDownload(): boolean {
    const sizes = this.references.slice(0, this.contents.length + 1).map(({ size }) => size);
    return (
      sizes.length > this.contents.length && sizes.reduce((sum, size) => sum + size) <= this.getMaxPackBytes()
    );
  }

  getMaxPackBytes(): number {
    const { metered, unmetered } = this.getSpending();
    const remainingBytes = this.runner.isMetered
      ? this.meteredDailyBytes - metered
      : UNMETERED_DAILY_BYTES - unmetered;
    return Math.min(
      Math.max(remainingBytes, 0) + countBytes([...this.contents, ...this.chunks]),
      MAX_PACK_BYTES,
    );
  }

  private spendBytes(byteCount: number): void {
    this.getSpending()[this.runner.isMetered ? "metered" : "unmetered"] += byteCount;
  }

  encodeSpending(): Records {
    return { packSpending: encodeFrame(PackSpending, this.spending) };
  }

  /** An install stores the spending too, but the app may close before one follows the download. */
  async saveSpending(): Promise<void> {
    const { state } = this.runner;
    const changes = this.encodeSpending();
    const isSaved = areBytesEqual(changes.packSpending, state.store.records.packSpending ?? NO_BYTES);
    if (this.hasDownloaded && !isSaved) await state.update(() => ({ changes }));
  }

  startDownload(attempt: Attempt): Promise<void> {
    const { runner, chunks } = this;
    const { scheduler, gateways } = runner;
    const { name, digest, size } = this.references[this.contents.length];
    const { packUrl } = runner.state.cache.cursor;
    const usesCdn = gateways.isUsable(packUrl) && this.cdnFailureCount++ < MAX_CDN_FAILURE_COUNT;
    const baseUrl = usesCdn ? packUrl : gateways.rotate(attempt.gatewayIndex)[0];
    const url = `${baseUrl.replace(/\/$/, "")}${PACKS_PATH}${name}/${formatHex(digest)}`;
    const offset = countBytes(chunks);
    let byteCount = 0;
    const onChunk = (status: number, chunk: Uint8Array) => {
      if (status === 200 && byteCount === 0) chunks.length = 0; // A cache may ignore the range.
      byteCount += chunk.length;
      this.hasDownloaded = true;
      this.spendBytes(chunk.length);
      if (status === 200 || status === 206) chunks.push(chunk);
      const isTooLong = byteCount > (status === 206 ? size - offset : Math.max(size, MAX_ERROR_PAGE_BYTES));
      if (isTooLong) chunks.length = 0;
      check(!isTooLong, `the pack ${name} exceeds its size of ${size} bytes`); // This aborts the request.
    };
    const request = { url, body: NO_BYTES, download: { offset, onChunk } };
    return runner.runAttempt(attempt, request, async ({ status }) => {
      if (![200, 206, 416].includes(status)) {
        runner.emit({ type: "error", error: new Error(`status ${status} for a pack from ${baseUrl}`) });
        // A gateway lacks the pack or is busy. A later response lists packs again.
        return usesCdn ? scheduler.recordFailure(attempt, CDN_RETRY_SECONDS) : this.dropList();
      }
      const content = joinBytes(chunks.splice(0));
      const isIntact =
        content.length === size &&
        areBytesEqual(await runner.runInstallSteps(computeLongDigest(content)), digest);
      check(isIntact, `the pack ${name} does not match its size and digest`);
      if (!scheduler.isOpen(attempt)) return;
      this.contents.push(content);
      if (usesCdn) this.cdnFailureCount = 0;
      scheduler.recordSuccess(attempt);
      scheduler.request(this.canDownload ? "pack" : "sync");
      if (this.canDownload) await this.saveSpending();
    });
  }

  private discardDownload(): void {
    this.chunks = [];
    this.runner.scheduler.cancel("pack");
  }

  private getSpending() {
    const day = Math.floor(getUnixTime() / DAY_SECONDS);
    return day === this.spending.day ? this.spending : (this.spending = { day, metered: 0, unmetered: 0 });
  }
}
