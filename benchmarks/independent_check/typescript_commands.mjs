// The commands of python_app.py, for Node and for the native hosts.
const events = [];
// A native host has no clock of processor time, so the elapsed time is its upper bound.
const getThreadSeconds = () => globalThis.readThreadSeconds?.() ?? performance.now() / 1e3;

function browseFeed(device, isActive) {
  const durations = [];
  const timeCall = (name, ...parameters) => {
    const start = getThreadSeconds();
    const result = device[name](...parameters);
    durations.push(getThreadSeconds() - start);
    return result;
  };
  for (let index = 0; isActive && index < 300; index++)
    device[index % 10 ? "hideItem" : "recordOrder"](`sku-${700 + index}`); // Fills the behaviour record.
  if (isActive) ["recordView", "hideItem", "recordOrder"].forEach((name, index) => timeCall(name, `sku-${index + 1}`));
  for (let count = isActive ? 40 : 0; count > 0; count--)
    timeCall("getNextTiles", 4).forEach((tile, index) => timeCall("recordDwell", tile, 3000 * index));
  const tiles = timeCall("getNextTiles", 1);
  return {
    is_reranked: tiles.map((tile) => tile.isReranked),
    image_urls: device.getPrefetchUrls(),
    longest_call_seconds: Math.max(...durations),
  };
}

function listTiles(device) {
  const [tiles, { cursor }] = [device.getNextTiles(40), device.client.state.cache];
  if (!tiles.length) return null;
  const names = ["itemId", "title", "category", "brand", "image", "regularPrice", "salePrice"];
  return [
    ...[cursor.modelVersion, cursor.catalogRevision, cursor.detailLag ?? 0],
    tiles.every((tile) => tile.isReranked),
    tiles[0].featureSpace,
    tiles.map((tile) => names.map((name) => tile[name])),
  ];
}

export function recordEvent(device, { type, uploadId, code, status, version }) {
  if (!uploadId) return;
  const formatHex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
  const { queued, receipts } = device.client.state.queue;
  const getValues = {
    queued: ({ baseVersion, kind, payload } = queued[queued.length - 1]) => [baseVersion, kind, formatHex(payload)],
    acknowledged: () => [formatHex(receipts[receipts.length - 1].receipt)],
    refused: () => [code],
    outcome: () => [["pending", "counted", "stale", "lost"].indexOf(status), version],
  }[type];
  events.push([Date.now() / 1e3, type, formatHex(uploadId), ...getValues()]);
}

const commands = { browseFeed, listTiles, popEvents: () => events.splice(0) };

/** Return the answer to the JSON command in `line`. */
export function runCommand(device, line) {
  const [name, ...parameters] = JSON.parse(line);
  const method = name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
  return method in commands ? commands[method](device, ...parameters) : (void device[method](), null);
}

Math.random = () => 0.5 + 2 ** -20 / 3; // Equal jitter on every device.
