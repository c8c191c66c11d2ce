/** One sync: its request, and installing its response. A version is committed before it takes effect. */

import { encodeCacheChanges } from "./cache-records.js";
import {
  type Cache,
  applySyncResponse,
  getReportedFeatureSpace,
  keepPreviousModel,
  limitBlocks,
  MAX_CURRENT_AGE_SECONDS,
} from "./cache.js";
import { Installer } from "./installer.js";
import {
  MAX_RECEIPTS_PER_SYNC,
  MIN_BLOCK_COUNT,
  OUTCOME_STATUSES,
  SyncRequest,
} from "../protocol/messages.js";
import type { Settings } from "./options.js";
import { encodeOrders } from "../model/library-index.js";
import { createPool } from "./candidates.js";
import { expireDebits } from "../privacy/randomizer.js";
import { encodeMessage } from "../protocol/wire.js";
import { PackDownloader } from "./packs.js";
import type { Runner } from "./runner.js";
import type { Attempt } from "./scheduler.js";
import { NO_BYTES, areBytesEqual, check } from "../protocol/framing.js";
import type { DeviceState } from "./state.js";
import type { Records } from "./storage.js";
import { decodeSyncBody } from "../protocol/sync-body.js";
import { getMonotonicTime, getUnixTime } from "./clock.js";
import type { UploadQueue } from "./uploads.js";
import { FEATURE_SCHEMA } from "../model/weights.js";

const MAX_EXCHANGE_SECONDS = 30; // After a longer one, the response's time is closer to that of the request.
const MAX_HIDING_SYNC_COUNT = 16; // Outside a session, no timer follows such a response, so the next sync does.

const hasUploadId = (entries: { uploadId: Uint8Array }[], uploadId: Uint8Array) =>
  entries.some((entry) => areBytesEqual(entry.uploadId, uploadId));

export class Syncer {
  readonly packs: PackDownloader;
  private readonly installer: Installer;
  private hidingSyncCount = 0; // Consecutive responses with hidden blocks.

  constructor(
    private readonly state: DeviceState,
    private readonly runner: Runner,
    settings: Settings,
  ) {
    this.installer = new Installer(settings);
    this.packs = new PackDownloader(runner, settings.meteredDailyPackBytes);
  }

  startSession(): void {
    this.packs.cdnFailureCount = 0;
  }

  /** In storage format 2, a tab of release 0.2.0 may have skipped catalog changes that the cursor includes. */
  private get mustReplaceLibrary(): boolean {
    const { shared, records } = this.state.store;
    return shared !== undefined && !records.libraryReplaced;
  }

  sendSync(attempt: Attempt): Promise<void> {
    const { state } = this;
    const { cache, sharedToken } = state;
    const pending = state.queue.receipts.slice(0, MAX_RECEIPTS_PER_SYNC);
    const featureSpace = getReportedFeatureSpace(cache);
    const receipts = pending.map(({ receipt }) => receipt);
    const { packs } = this;
    const maxBlockCount = this.installer.getMaxBlockCount(cache);
    const capabilities = { maxBlockCount, maxFeatureSchema: FEATURE_SCHEMA };
    const downloaded = packs.listContents();
    const { catalogRevision, continuation, detailLag } = cache.cursor;
    const body = encodeMessage(SyncRequest, {
      ...cache.cursor,
      protocolLevel: 3 + attempt.failover,
      downloadedPackCount: downloaded.length,
      maxPackBytes: packs.getMaxPackBytes(),
      catalogRevision: catalogRevision - (continuation.length > 0 ? 0 : detailLag),
      ...capabilities,
      ...(this.mustReplaceLibrary && { libraryId: undefined, continuation: undefined }),
      rulesDigest: cache.cursor.rules?.digest,
      rulesRevision: cache.cursor.rules?.revision,
      slateCounter: cache.slateCounter,
      token: sharedToken ?? state.token,
      featureSpace,
      receipts,
    });
    const getTime = state.feed.getUptime ?? getUnixTime;
    const startTime = getTime();
    // False if another tab has installed a response or set a token since this request, or the shopper has changed.
    const isCurrent = () =>
      state.cache === cache &&
      state.sharedToken === sharedToken &&
      this.runner.scheduler.isOpen(attempt) &&
      !this.runner.isClosed;
    return this.runner.sendRequest(attempt, body, {
      onSuccess: async (response, gatewayUrl) => {
        const { runner } = this;
        const arrivalTime = getMonotonicTime();
        const update =
          isCurrent() &&
          (await this.installResponse(
            response,
            gatewayUrl,
            getUnixTime() - (getTime() - startTime),
            downloaded,
            maxBlockCount,
            pending,
            isCurrent,
          ));
        if (!update && runner.scheduler.isOpen(attempt) && state.sharedToken !== sharedToken)
          return this.restartSync();
        if (!update || !runner.scheduler.isOpen(attempt)) return runner.scheduler.cancel("sync");
        runner.recordInstall(arrivalTime, attempt, gatewayUrl);
        runner.requestUploads();
        packs.adoptList();
        const hasNewPacks = packs.isComplete && !downloaded.includes(packs.listContents().pop()!);
        this.hidingSyncCount = state.cache.cursor.hiddenBlockCount > 0 ? this.hidingSyncCount + 1 : 0;
        const needsOffers = this.hidingSyncCount > 0 && this.hidingSyncCount <= MAX_HIDING_SYNC_COUNT;
        if (hasNewPacks || (needsOffers && !runner.isInSession)) runner.scheduler.request("sync");
        for (const outcome of update.outcomes) runner.emit({ type: "outcome", ...outcome });
        await runner.saveHistory();
        if (attempt.route === "probe") await state.update(() => ({})); // Store that this network blocks UDP.
      },
      onTokenRefusal:
        sharedToken &&
        (() => {
          if (state.sharedToken === sharedToken) state.sharedToken = undefined;
          this.restartSync();
        }),
    });
  }

  /** Replace the open attempts, whose token is no longer this tab's choice. */
  private restartSync(): void {
    this.runner.scheduler.cancel("sync");
    this.runner.scheduler.request("sync");
  }

  private async installResponse(
    body: Uint8Array,
    gatewayUrl: string,
    sendTime: number,
    packs: Uint8Array[],
    maxBlockCount: number,
    pending: UploadQueue["receipts"],
    isCurrent: () => boolean,
  ) {
    const { state } = this;
    const run = this.runner.runInstallSteps;
    const decoded = await run(decodeSyncBody(body, packs));
    const { response } = decoded;
    check(response.outcomes.length === pending.length, `expected ${pending.length} outcomes`);
    // An outdated gateway may not know a receipt's format, as release 0.3.0 knows no upload tag.
    const isOutdated = response.catalogAgeSeconds > MAX_CURRENT_AGE_SECONDS;
    const outcomes = response.outcomes
      .map(({ status, version }, index) => ({
        uploadId: pending[index].uploadId,
        status: OUTCOME_STATUSES[status] ?? "pending",
        version,
      }))
      .filter(({ status }) => status !== "pending" && !(isOutdated && status === "invalid_receipt"));
    const commit = async (stored: Cache) => {
      // Every response restores the first blocks, so without a copy in memory each sync would download them.
      const storedBlockCount = stored.cursor.blockCount;
      const isPartial = storedBlockCount < Math.min(MIN_BLOCK_COUNT, cache.cursor.blockCount);
      const active = isPartial ? { ...limitBlocks(cache, MIN_BLOCK_COUNT), storedBlockCount } : stored;
      const pool = await run(createPool(active, getUnixTime(), this.state.feed.pool));
      const changes: Records = {
        ...(await run(encodeCacheChanges(state.store.records, stored))),
        ...this.packs.encodeSpending(),
        ...state.feed.withdrawals.encodeRecords(),
        ...gatewayChanges,
        ...(this.mustReplaceLibrary && { libraryReplaced: Uint8Array.of(1) }),
      };
      if (isPartial) changes.orders = NO_BYTES;
      else if (pool.orders !== state.feed.pool.orders)
        changes.orders = encodeOrders(pool.orders, stored.blocks);
      return state.update(() => {
        const receipts = state.queue.receipts.filter(({ uploadId }) => !hasUploadId(outcomes, uploadId));
        const budget = expireDebits(state.budget, getUnixTime(), response.serverTime);
        return isCurrent()
          ? { outcomes, pool, changes, budget, queue: { ...state.queue, receipts } }
          : undefined;
      });
    };
    const unixTime = getUnixTime() - sendTime > MAX_EXCHANGE_SECONDS ? sendTime : getUnixTime();
    const cache = await run(applySyncResponse(state.cache, decoded, unixTime, maxBlockCount));
    const uptime = state.feed.getUptime?.();
    state.bootTime = uptime ? { unixTime: getUnixTime() - uptime, priceTime: cache.priceTime } : null;
    const gatewayChanges = this.runner.gateways.recordSync(gatewayUrl, response.catalogAgeSeconds);
    return this.installer.installCache(cache, state.cache.cursor.blockCount, commit).catch(async (error) => {
      // Removals and prices must reach the screen. The next commit of a cache stores them.
      const pool = await run(
        createPool(keepPreviousModel(cache, state.cache), getUnixTime(), state.feed.pool),
      );
      if (isCurrent()) {
        state.installPool(pool);
        this.runner.gateways.setListed(undefined, gatewayUrl, response.isDraining);
        this.runner.emit({ type: "install", modelVersion: state.cache.cursor.modelVersion });
      }
      throw error;
    });
  }
}
