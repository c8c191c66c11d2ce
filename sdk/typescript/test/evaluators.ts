/** The SDK's result for each section of the conformance vectors. It runs in Node and in Hermes. */

import {
  applySyncResponse,
  getReportedFeatureSpace,
  getUsableWeights,
  listCandidates,
  loadCache,
} from "../src/cache.js";
import { SyncRequest, UploadRequest, getDeviceId, parseToken } from "../src/messages.js";
import {
  type BehaviourEvent,
  Candidates,
  EMPTY_HISTORY,
  addEvents,
  computeDwellStrength,
  decodeWeights,
  dropVector,
  selectTiles,
} from "../src/model.js";
import {
  type Budget,
  canSpend,
  computeCodewordCount,
  computeKeepThreshold,
  computeSigma,
  expireDebits,
  generateRow,
  resolveLimits,
} from "../src/privacy.js";
import { computeCrc32, computeDigest, encodeFrame, readOrSkip } from "../src/schema.js";
import { decodeSyncResponse } from "../src/slate.js";
import { compareModels, trainSession } from "../src/training.js";
import { fromHex, toHex } from "./support.js";

export const evaluators: Record<string, (input: any) => object> = {
  digests: ({ content }) => ({
    digest: toHex(computeDigest(fromHex(content))),
    crc32: computeCrc32(fromHex(content)),
  }),

  sync_requests(input) {
    const token = parseToken(input.token);
    const body = encodeFrame(SyncRequest, {
      token,
      modelVersion: input.model_version,
      featureSpace: fromHex(input.feature_space),
      catalogRevision: input.catalog_revision,
      slateCounter: input.slate_counter,
      receipts: input.receipts.map(fromHex),
    });
    return { body: toHex(body), device_id: toHex(getDeviceId(token)) };
  },

  upload_requests({ token, upload_id, base_version, kind, payload }) {
    const upload = {
      uploadId: fromHex(upload_id),
      baseVersion: base_version,
      kind,
      payload: fromHex(payload),
    };
    return { body: toHex(encodeFrame(UploadRequest, { token: parseToken(token), ...upload })) };
  },

  slates({ body }) {
    const [, candidates] = decodeSyncResponse(fromHex(body));
    return {
      attributes: candidates.map(({ item }) => Object.values(item).slice(0, 7)),
      vectors: candidates.map(({ item }) => item.vector),
      server_scores: candidates.map(({ item }) => item.serverScore),
      displays: candidates.map(({ display }) => Object.values(display)),
    };
  },

  sync_sequences({ responses }) {
    const records = {};
    const states = responses.map(({ body }: any) => {
      const result = readOrSkip(() => applySyncResponse(loadCache(records), fromHex(body)));
      const cache = loadCache(Object.assign(records, result?.changes));
      if (result && JSON.stringify(listCandidates(cache)) !== JSON.stringify(listCandidates(result.cache)))
        throw new Error("the stored pool differs from the installed one");
      return {
        is_accepted: result !== undefined,
        model_version: cache.modelVersion,
        feature_space: toHex(getReportedFeatureSpace(cache)),
        catalog_revision: cache.catalogRevision,
        slate_counter: cache.slateCounter,
        is_reranked: getUsableWeights(cache) !== undefined && cache.isRerankingEnabled,
        pool: listCandidates(cache).map(({ display }) => `${display.itemId} ${display.price}`),
      };
    });
    return { states };
  },

  models(input) {
    const items = decodeSyncResponse(fromHex(input.slate))[1].map(({ item }) => item);
    const weights = decodeWeights(fromHex(input.weights));
    const events: BehaviourEvent[] = input.events.map(
      ({ index, kind, dwell_ms, position }: any, eventIndex: number) => {
        const strength = kind === "dwell" ? computeDwellStrength(dwell_ms) : Number(kind === "tap");
        const event = { item: items[index], isTap: kind === "tap", position, strength };
        return eventIndex < input.vectorless_count ? dropVector(event) : event;
      },
    );
    const history = addEvents(EMPTY_HISTORY, events.slice(0, input.history_count));
    const session = { history, events: events.slice(input.history_count), pool: items };
    const scores = new Candidates(items).computeScores(weights, addEvents(history, session.events));
    const displayedCategories = items.slice(0, input.displayed_count).map((item) => item.category);
    return {
      scores: [...scores],
      order: selectTiles(
        scores,
        items,
        [...items.keys()].slice(input.displayed_count),
        displayedCategories,
        12,
      ),
      delta: trainSession(weights, session),
      comparison: compareModels(weights, decodeWeights(fromHex(input.reference_weights)), session),
    };
  },

  codewords: ({ device_id, base_version, row, dimension }) => ({
    codeword: toHex(Uint8Array.from(generateRow(fromHex(device_id), base_version, row, dimension))),
  }),

  randomizers: ({ epsilon }) => ({
    codeword_count: computeCodewordCount(epsilon),
    keep_threshold: computeKeepThreshold(epsilon, computeCodewordCount(epsilon)),
    sigma: computeSigma(epsilon),
  }),

  budgets({ device_and_server_times }) {
    let budget: Budget = [];
    const decisions = device_and_server_times.map(([deviceTime, serverTime]: number[]) => {
      budget = expireDebits(budget, deviceTime, serverTime);
      const isAllowed = canSpend(budget, { mechanism: 0, epsilon: 4, clipNorm: 1 }, resolveLimits());
      if (isAllowed) budget.push({ epsilon: 4, deviceTime, serverTime: null });
      return isAllowed;
    });
    return { can_spend: decisions };
  },
};
