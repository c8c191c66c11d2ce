/** The SDK's result for each section of the conformance vectors. It runs in Node and in Hermes. */

import { NO_BEHAVIOUR, decodeBehaviour, encodeBehaviour } from "../src/device/behaviour.js";
import { encodeCacheChanges, loadCache } from "../src/device/cache-records.js";
import { type Cache, EMPTY_CACHE, applySyncResponse, getReportedFeatureSpace } from "../src/device/cache.js";
import { Feed } from "../src/device/feed.js";
import {
  type BehaviourEvent,
  EMPTY_HISTORY,
  addEvents,
  computeDwellStrength,
  createEvent,
  dropVector,
} from "../src/model/history.js";
import { ImagePlanner } from "../src/device/images.js";
import { createExternalItem, getItem, unpackVector } from "../src/protocol/items.js";
import { SyncRequest, UploadRequest } from "../src/protocol/messages.js";
import { getDeviceId, parseToken } from "../src/protocol/token-format.js";
import { compareRankings } from "../src/model/rank-quality.js";
import { Scorer } from "../src/model/scoring.js";
import { countUpload, extendLog, extendSession } from "../src/model/training-log.js";
import { type Pool, createPool, getDisplay, getOffer } from "../src/device/candidates.js";
import {
  type Budget,
  canSpend,
  computeCodewordCount,
  computeKeepThreshold,
  computeSigma,
  expireDebits,
  generateRow,
  resolveLimits,
} from "../src/privacy/randomizer.js";
import { encodeMessage } from "../src/protocol/wire.js";
import { listServerOrder, retrieveRows } from "../src/model/retrieval.js";
import { computeCrc32, computeDigest, readOrSkip } from "../src/protocol/framing.js";
import { CACHED_IMAGE_BONUS, TileSelector } from "../src/model/ranking.js";
import { decodeSkuCodes, filterSkuCodes } from "../src/protocol/sku-lists.js";
import { decodeSyncBody } from "../src/protocol/sync-body.js";
import { runSteps } from "../src/device/clock.js";
import { compareModels, trainSession } from "../src/model/training.js";
import { decodeWeights } from "../src/model/weights.js";
import { evaluateCompactSyncs } from "./compact-evaluator.js";
import { evaluateExchange, evaluateSchedule } from "./network-evaluators.js";
import { evaluatePersonalSlates } from "./personal-slate-evaluator.js";
import { evaluateSurfaces } from "./surface-evaluator.js";
import { fromHex, toHex, toSnakeCase } from "./support.js";

const renameKeys = (value: object) =>
  Object.fromEntries(Object.entries(value).map(([key, each]) => [toSnakeCase(key), each]));

function installResponse(cache: Cache, body: string): Cache {
  const decoded = runSteps(decodeSyncBody(fromHex(body)));
  return runSteps(applySyncResponse(cache, decoded, decoded.response.unixTime));
}

function listItems(cache: Cache, unixTime: number) {
  const pool = runSteps(createPool(cache, unixTime));
  return Array.from(
    listServerOrder(pool, { acceptsRow: (row) => pool.isListed[row] === 1 }, pool.isListed.length),
    (row) => {
      const tile = { ...getDisplay(pool, row), ...getOffer(pool, row, unixTime) };
      return {
        item: getItem(pool.columns, row),
        tile: { ...tile, priceChangeTime: tile.priceChangeTime ?? null },
      };
    },
  );
}

function evaluateSession(pool: Pool, input: any) {
  const { columns } = pool;
  const [weights, referenceWeights] = [input.weights, input.reference_weights].map((hex) =>
    decodeWeights(fromHex(hex)),
  );
  const events: BehaviourEvent[] = input.events.map(
    ({ row, kind, dwell_ms, position, external }: any, index: number) => {
      const { item_id, category = "", brand = "", price = "" } = external ?? {};
      if (external) return createEvent(createExternalItem(item_id, category, brand, price), "view", 1);
      const strength = kind === "dwell" ? computeDwellStrength(dwell_ms) : Number(kind !== "skip");
      const event = createEvent(getItem(columns, row), kind, strength, position);
      return index < input.vectorless_count ? dropVector(event) : event;
    },
  );
  const session = {
    history: addEvents(EMPTY_HISTORY, events.slice(0, input.history_count)),
    events: events.slice(input.history_count),
    pool,
  };
  const history = addEvents(session.history, session.events);
  const selector = new TileSelector();
  input.displayed_rows.forEach((row: number) => selector.addTile(columns.category[row]));
  session.events.forEach((event) => selector.addEvent(event));
  const rows = retrieveRows(pool, history.interests, {
    acceptsRow: (row) => pool.isListed[row] === 1 && !input.displayed_rows.includes(row),
  });
  const scorer = new Scorer(weights, history, pool);
  const scores = scorer.scoreRows(rows);
  scorer.release();
  const values = Float64Array.from(
    rows,
    (row, index) => scores[index] + CACHED_IMAGE_BONUS * input.image_rows.includes(row),
  );
  const categories = rows.map((row) => columns.category[row]);
  const log = extendLog(
    countUpload(extendLog([], events.slice(0, input.vectorless_count))),
    events.slice(input.vectorless_count, input.history_count),
  );
  const delta = runSteps(trainSession(weights, extendSession(log, session)));
  const candidate = decodeWeights(fromHex(input.candidate_weights), weights.length, 2);
  return {
    trial: runSteps(compareRankings(candidate, weights, extendSession(log, session, true))),
    retrieved_rows: [...rows],
    scores: [...scores],
    selected_rows: selector.selectTiles(values, categories, 12).map((index) => rows[index]),
    delta,
    comparison: runSteps(compareModels(weights, referenceWeights, session)),
  };
}

export const evaluators: Record<string, (input: any) => object> = {
  schedules: evaluateSchedule,
  datagrams: evaluateExchange,
  digests: ({ content }) => ({
    digest: toHex(computeDigest(fromHex(content))),
    crc32: computeCrc32(fromHex(content)),
  }),

  sync_requests(input) {
    const token = parseToken(input.token);
    const body = encodeMessage(SyncRequest, {
      ...Object.fromEntries(Object.keys(SyncRequest.fields).map((name) => [name, input[toSnakeCase(name)]])),
      token,
      featureSpace: fromHex(input.feature_space),
      libraryId: fromHex(input.library_id),
      rulesDigest: fromHex(input.rules_digest),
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
    return { body: toHex(encodeMessage(UploadRequest, { token: parseToken(token), ...upload })) };
  },

  tiles({ body, unix_time }) {
    const items = listItems(installResponse(EMPTY_CACHE, body), unix_time);
    return {
      records: items.map(({ item: { vector, serverScore, ...record } }) => renameKeys(record)),
      vectors: items.map(({ item }) => Object.assign(Array(24).fill(0), unpackVector(item))),
      server_scores: items.map(({ item }) => item.serverScore),
      tiles: items.map(({ tile }) => renameKeys(tile)),
    };
  },

  sku_lists: ({ item_id, sku_list }) => ({
    codes: decodeSkuCodes(item_id, sku_list),
    passing_codes: filterSkuCodes(sku_list, [
      new Set(Array.from({ length: 35 }, (_, index) => index * 123_456_789)),
    ]),
  }),

  compact_syncs: evaluateCompactSyncs,

  /** Each state goes through the stored form. */
  sync_sequences({ responses }) {
    const records = {};
    const states = responses.map(({ body }: any) => {
      const installed = readOrSkip(() => installResponse(runSteps(loadCache(records)), body));
      const cache = runSteps(
        loadCache(Object.assign(records, installed && runSteps(encodeCacheChanges(records, installed)))),
      );
      const { modelVersion, catalogRevision, blockCount, vectorBlockCount, isRerankingEnabled } =
        cache.cursor;
      return {
        ...renameKeys({ modelVersion, catalogRevision, blockCount, vectorBlockCount }),
        is_accepted: installed !== undefined,
        feature_space: toHex(getReportedFeatureSpace(cache)),
        slate_counter: cache.slateCounter,
        is_reranked: cache.weights !== undefined && isRerankingEnabled,
        items: listItems(cache, 0).map(({ item, tile }) =>
          [tile.itemId, tile.regularPrice, item.popularity, item.vector[0]].join("|"),
        ),
      };
    });
    return { states };
  },

  /** The cache and the behaviour go through their stored forms. */
  campaigns({ steps }) {
    const records = {};
    let behaviour = encodeBehaviour(NO_BEHAVIOUR);
    const sessions = steps.map(({ body, unix_time, tile_count }: any) => {
      if (body)
        Object.assign(
          records,
          runSteps(encodeCacheChanges(records, installResponse(runSteps(loadCache(records)), body))),
        );
      const cache = {
        ...runSteps(loadCache(records)),
        priceTime: Date.now() / 1000,
        clockOffset: unix_time - Date.now() / 1000,
      };
      const feed = new Feed(new ImagePlanner({} as never));
      feed.installPool(runSteps(createPool(cache, 0)));
      feed.importBehaviour(decodeBehaviour(behaviour)!);
      const tiles = feed.getNextTiles(tile_count);
      behaviour = encodeBehaviour(feed.exportBehaviour(true)[0]);
      return {
        arms: (cache.cursor.rules?.arms ?? []).map(({ experiment, arm }) => `${experiment}/${arm}`),
        is_reranked: tiles[0].isReranked,
        is_training_enabled: cache.cursor.isTrainingEnabled,
        tiles: tiles.map(({ itemId, price, label }) => `${itemId}|${price}|${label}`),
      };
    });
    return { sessions };
  },

  personal_slates: ({ calls }) => evaluatePersonalSlates(calls, installResponse),
  surfaces: (input) => evaluateSurfaces(input, installResponse),
  identities: (input) => evaluateSurfaces(input, installResponse),
  counters: (input) => evaluateSurfaces(input, installResponse),

  models({ body, sessions }) {
    const pool = runSteps(createPool(installResponse(EMPTY_CACHE, body), 0));
    return { sessions: sessions.map((session: object) => evaluateSession(pool, session)) };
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
