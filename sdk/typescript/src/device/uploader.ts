/** From the end of a session to an acknowledged upload: consent, the budget, the queue and the request. */

import { hashFeatureSpace } from "./behaviour.js";
import { COMPARISON_UPLOAD, UploadRequest, UploadResponse } from "../protocol/messages.js";
import type { DeviceOptions, Settings } from "./options.js";
import type { DeviceEvent } from "./observer.js";
import { canSpend } from "../privacy/randomizer.js";
import { decodeMessage, encodeMessage } from "../protocol/wire.js";
import type { Runner } from "./runner.js";
import { areBytesEqual, check } from "../protocol/framing.js";
import type { DeviceState } from "./state.js";
import { getUnixTime } from "./clock.js";
import { type TrainingLog, countUpload, extendLog } from "../model/training-log.js";
import type { FeedSession } from "./feed.js";
import type { Attempt } from "./scheduler.js";
import {
  MAX_UNRESOLVED_COUNT,
  type QueuedUpload,
  type UploadQueue,
  createCounter,
  createUpload,
  isTrialDue,
} from "./uploads.js";

const MIN_TAB_SESSION_MS = 10_000; // Each reload of a page is a session.
const MAX_RECEIPT_BYTES = 128;

/** Why a session would create no upload. */
export type UploadBlocker =
  | "noConsent"
  | "noModel"
  | "trainingDisabled"
  | "privacyLimits"
  | "budgetSpent"
  | "queueFull"
  | "sessionTooShort";

export class Uploader {
  private sessionStartTime = 0;

  constructor(
    private readonly state: DeviceState,
    private readonly runner: Runner,
    private readonly options: DeviceOptions,
    private readonly settings: Settings,
  ) {}

  get canUpload(): boolean {
    return this.state.hasCurrentIdentity && this.state.account.hasConsent && this.isAllowedByServer;
  }

  private get counterFraction(): number {
    return this.state.cache.cursor.rules?.counters?.fraction ?? 0;
  }

  private get isAllowedByServer(): boolean {
    const { isTrainingEnabled, rules } = this.state.cache.cursor;
    return isTrainingEnabled || (!!rules?.frozenModel && this.counterFraction > 0);
  }

  /** It depends on presence alone, which the server sees anyway. */
  private get isSessionTooShort(): boolean {
    const minSessionMs = this.options.minSessionMs ?? (this.state.store.shared ? MIN_TAB_SESSION_MS : 0);
    return this.runner.isInSession && performance.now() - this.sessionStartTime < minSessionMs;
  }

  findSessionBlocker(): UploadBlocker | undefined {
    return this.findUploadBlocker() ?? (this.isSessionTooShort ? "sessionTooShort" : undefined);
  }

  startSession(): void {
    this.sessionStartTime = performance.now();
  }

  /** Log `session`, and queue its upload if one is allowed. Call it before the session is marked as ended. */
  endSession(session: FeedSession): Promise<void> {
    const { trainingId } = this.state.account;
    // A closing page may never run the task, so a session without an upload is logged at once.
    const earlyLog = this.findSessionBlocker() && this.logSession(session, trainingId, false);
    return this.runner.enqueue(async () => {
      const mayTrain = !earlyLog && this.canTrain(trainingId);
      const isCounter =
        session.tiles.isComplete && this.counterFraction > 0 && Math.random() < this.counterFraction;
      const log = earlyLog ?? this.logSession(session, trainingId, mayTrain, isCounter);
      // The log is stored before the upload, so that no crash leads to training on its events again.
      // A closing tab runs no callback, so there the second commit cannot wait for the first.
      const isSequential = !this.state.store.shared || !mayTrain;
      const saving = this.runner.saveHistory(isSequential); // A retry must not load changes during that commit.
      if (isSequential) await saving;
      if (mayTrain)
        await this.queueUpload(session, log, trainingId, isCounter).finally(() =>
          saving.then(() => this.runner.saveHistory()),
        );
    });
  }

  private findUploadBlocker(): UploadBlocker | undefined {
    const { account, budget, cache, queue } = this.state;
    const privacy = cache.model?.privacy;
    if (!this.state.hasCurrentIdentity || !account.hasConsent) return "noConsent";
    if (!privacy || !cache.weights) return "noModel";
    if (!this.isAllowedByServer) return "trainingDisabled";
    if (!canSpend([], privacy, this.settings.privacyLimits)) return "privacyLimits";
    if (!canSpend(budget, privacy, this.settings.privacyLimits)) return "budgetSpent";
    return queue.queued.length + queue.receipts.length < MAX_UNRESOLVED_COUNT ? undefined : "queueFull";
  }

  private canTrain(trainingId: number): boolean {
    return this.state.account.trainingId === trainingId && !this.findUploadBlocker();
  }

  /** Return the log before `session`. Without an upload, its events wait there for the next one. */
  private logSession(
    { events, pool }: FeedSession,
    trainingId: number,
    hasUpload: boolean,
    isCounter = false,
  ): TrainingLog {
    const { account } = this.state;
    if (!account.hasConsent || account.trainingId !== trainingId) return [];
    const featureSpace = hashFeatureSpace(pool.cache.featureSpace);
    const isTrial = !isCounter && isTrialDue(this.state.cache, this.state.queue);
    let previous: TrainingLog = [];
    this.state.feed.changeBehaviour((behaviour) => {
      previous = behaviour.trainingId === trainingId ? behaviour.log : [];
      const log = extendLog(previous, behaviour.featureSpace === featureSpace ? events : []);
      return { trainingId, log: hasUpload ? countUpload(log, isTrial) : log };
    });
    return previous;
  }

  private async queueUpload(
    session: FeedSession,
    log: TrainingLog | undefined,
    trainingId: number,
    isCounter: boolean,
  ): Promise<void> {
    const { state } = this;
    const privacy = state.cache.model?.privacy;
    const isAllowed = () => this.canTrain(trainingId);
    if (!privacy || !isAllowed()) return;
    const random = this.options.getRandomValues ?? globalThis.crypto?.getRandomValues?.bind(crypto);
    if (!random) throw new TypeError("training needs crypto.getRandomValues or the option getRandomValues");
    // A frozen arm spends the budget on a session without a counter too, so that all arms sample the same sessions.
    const isTraining = !isCounter && state.cache.cursor.isTrainingEnabled;
    const { cohortSeed } =
      isTraining && isTrialDue(state.cache, state.queue) ? state.cache.model! : state.queue;
    const getDebitTime = () => state.budget[state.budget.length - 1]?.deviceTime;
    const debitTime = getDebitTime();
    const upload = isTraining
      ? await createUpload(state.cache, session, log ?? [], state.queue, random, this.runner.isInteractive)
      : isCounter && createCounter(state.cache, session, state.feed.serverTime, random);
    if (isTraining && !upload) return;
    const debit = { epsilon: privacy.epsilon, deviceTime: getUnixTime(), serverTime: null };
    // Another tab has queued an upload, possibly from the same log. This condition does not depend on behaviour.
    const mayRepeatEvents = () => log && getDebitTime() !== debitTime;
    const update = await state.update(() =>
      isAllowed() && !mayRepeatEvents()
        ? {
            queue: { ...state.queue, cohortSeed, queued: state.queue.queued.concat(upload || []) },
            budget: [...state.budget, debit],
          }
        : undefined,
    );
    if (update && upload) this.runner.emit({ type: "queued", uploadId: upload.uploadId });
    if (!update && mayRepeatEvents()) await this.queueUpload(session, undefined, trainingId, isCounter);
  }

  /** A commit precedes each attempt. It finds a withdrawal in another tab whose notification is still on its way. */
  startUpload(attempt: Attempt): Promise<void> {
    const { scheduler } = this.runner;
    return this.runner.enqueue(async () => {
      let isCommitted = false;
      try {
        this.state.repeatWithdrawal();
        isCommitted = Boolean(await this.state.update(() => ({})));
      } finally {
        const [upload] = this.state.queue.queued;
        const isAllowed = isCommitted && scheduler.isOpen(attempt) && this.canUpload && !this.runner.isClosed;
        if (upload && isAllowed) void this.sendUpload(attempt, upload);
        else scheduler.cancel("upload");
      }
    });
  }

  private sendUpload(attempt: Attempt, upload: QueuedUpload): Promise<void> {
    const { state } = this;
    const { uploadId } = upload;
    const { deviceId } = state.queue;
    const finish = async (newReceipts: UploadQueue["receipts"], event: DeviceEvent) => {
      await state.update(() => {
        if (!areBytesEqual(state.queue.deviceId, deviceId)) return undefined;
        const isOther = (entry: { uploadId: Uint8Array }) => !areBytesEqual(entry.uploadId, uploadId);
        const receipts = [...state.queue.receipts.filter(isOther), ...newReceipts];
        return { queue: { ...state.queue, queued: state.queue.queued.filter(isOther), receipts } };
      });
      this.runner.scheduler.recordSuccess(attempt);
      this.runner.requestUploads();
      this.runner.emit(event);
    };
    const onSuccess = (body: Uint8Array) => {
      const acknowledgment = decodeMessage(UploadResponse, body);
      check(
        areBytesEqual(acknowledgment.uploadId, uploadId) &&
          acknowledgment.receipt.length <= MAX_RECEIPT_BYTES,
        "the acknowledgment is for another upload, or its receipt is too long",
      );
      return finish([acknowledgment], { type: "acknowledged", uploadId });
    };
    const body = encodeMessage(UploadRequest, { token: this.state.token, ...upload });
    const onPermanentRefusal = (code: string) => finish([], { type: "refused", uploadId, code });
    // A second comparison in a round is never accepted, so it moves to the end of the queue.
    const onRateLimit = () =>
      state.update(() => {
        const [first, ...others] = state.queue.queued;
        const isBlocking =
          others.length > 0 && first.kind === COMPARISON_UPLOAD && areBytesEqual(first.uploadId, uploadId);
        return isBlocking ? { queue: { ...state.queue, queued: [...others, first] } } : undefined;
      });
    return this.runner.sendRequest(attempt, body, { onSuccess, onPermanentRefusal, onRateLimit });
  }
}
