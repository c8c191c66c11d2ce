// Connects the SDK to the feed and to the panel beside it. Catalog text is only ever assigned as text.

import { FeedView } from "./feed-view.js";
import { DeviceReset, isTokenRetired, loadIdentity } from "./identity.js";
import { BrowserPhotoStore, Device, IndexedDbStorage, PhotoCache, decodeRequest } from "./splitrank.js";
import { followConsent, hasContinuousConsent, isSwitchOn } from "./switches.js";

const MAX_LOG_LENGTH = 50;
const STATUS_INTERVAL_MS = 1000;
const OUTCOME_POLL_MS = 4000;
const DEFAULT_CURRENCY = "USD"; // For a catalog that names none; `splitrank demo --currency` sets another.
const BLOCKER_TEXTS = {
  noConsent: "training needs your consent",
  noModel: "this device has no usable model yet",
  trainingDisabled: "the shop has switched training off",
  privacyLimits: "the server's privacy parameters are outside this app's limits",
  budgetSpent: "today's privacy budget is spent",
  sessionTooShort: "it is not yet 10 s old",
  queueFull: "too many uploads lack an outcome",
};

const getElement = (id) => document.getElementById(id);
const setText = (id, text) => (getElement(id).textContent = text);
const formatHex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
// `navigator.onLine` must not block requests: it is false on a machine that has only loopback, where the demo runs.
const isOnline = () => !isSwitchOn("tunnel");

const deviceReset = new DeviceReset(isOnline, () =>
  setText(
    "reset-error",
    "The history is erased. A new device needs the shop's server, and follows once that answers.",
  ),
);
const relayedOrigins = new Set();
let sentByteCount = 0;
let isDisconnected = false; // The browser has reported `offline`, and no sync has succeeded since.

function prependEntry(listId, entry) {
  getElement(listId).prepend(entry);
  getElement(listId).children[MAX_LOG_LENGTH]?.remove();
}

function formatField([name, value]) {
  if (name === "payload") return `payload ${formatHex(value)} (randomized)`;
  if (value instanceof Uint8Array) return `${name} (${value.length} bytes)`;
  return `${name} ${Array.isArray(value) ? value.length : value}`;
}

/** The SDK's only way to the network: it fails in the tunnel, and otherwise shows the request. */
async function fetchVisibly(url, options) {
  if (!isOnline() || isTokenRetired()) throw new TypeError("the device is offline");
  if (!options.body) return fetch(url, options);
  const entry = getElement("request-template").content.firstElementChild.cloneNode(true);
  const summary = `${new Date().toLocaleTimeString()} · POST ${new URL(url).pathname} · ${options.body.length} bytes`;
  entry.querySelector(".summary").textContent = summary;
  entry.querySelector(".fields").textContent = Object.entries(decodeRequest(url, options.body))
    .map(formatField)
    .join(", ");
  entry.querySelector(".bytes").textContent = formatHex(options.body);
  prependEntry("requests", entry);
  setText("sent-byte-count", (sentByteCount += options.body.length).toLocaleString());
  return fetch(url, options);
}

/** A page can store a photo only if its host sends CORS headers, so the shop's server relays the others. */
async function fetchPhoto(url, options) {
  const { origin } = new URL(url);
  const direct = !relayedOrigins.has(origin) && (await fetchVisibly(url, options).catch(() => null));
  if (direct) return direct;
  const relayed = await fetchVisibly(`photo?${new URLSearchParams({ url })}`, options);
  if (relayed.ok) relayedOrigins.add(origin);
  return relayed;
}

async function fetchPersonalSlate(cursor) {
  const response = await fetchVisibly(`personal-slate?${new URLSearchParams({ cursor })}`, {});
  if (!response.ok) throw new Error(`GET /personal-slate returned status ${response.status}`);
  return response.text();
}

function showNetworkState(serverText, isServerDown) {
  const hasSignal = isOnline() && !isDisconnected;
  document.body.classList.toggle("offline", !hasSignal || isServerDown);
  setText("network-state", hasSignal ? serverText : "No signal");
}

const describeSession = ({ uploadBlocker }) =>
  uploadBlocker
    ? `The current session cannot train the model: ${BLOCKER_TEXTS[uploadBlocker]}.`
    : "Finish the current session to send one randomized upload.";

/** `lastResult` describes how the latest upload ended. */
function describeUploads({ queuedUploadCount, pendingUploadCount }, lastResult) {
  const sentences = [
    queuedUploadCount > 0 && `Randomized uploads queued: ${queuedUploadCount}.`,
    pendingUploadCount > 0 && "The server saved the upload. Waiting for the next version.",
    queuedUploadCount + pendingUploadCount === 0 && lastResult,
  ];
  return sentences.filter(Boolean).join(" ");
}

async function openStorefront() {
  let device, view;
  let lastResult = "";
  let syncText = "Connecting";
  const showStatus = () => {
    const status = device.getStatus();
    showNetworkState(status.isSyncFailing ? "Server unreachable" : syncText, status.isSyncFailing);
    setText("session-state", describeSession(status));
    setText("upload-state", describeUploads(status, lastResult));
    setText("model-version", device.modelVersion || "–");
    setText("library-fraction", `${Math.round(100 * device.libraryFraction)}%`);
    setText("personal-item-count", device.getPersonalSlateStatus().itemCount);
  };
  // Only the tab whose request got a result receives its event.
  const resultChannel = new BroadcastChannel("upload-results");
  const shareResult = (text) => resultChannel.postMessage((lastResult = text));
  resultChannel.onmessage = ({ data }) => (lastResult = data);
  const eventHandlers = {
    install() {
      isDisconnected = false;
      syncText = `Synced at ${new Date().toLocaleTimeString([], { timeStyle: "short" })}`;
      view?.update();
    },
    refused: ({ code }) => shareResult(`The server refused the upload: ${code}.`),
    outcome: ({ status, version }) => shareResult(`The upload was ${status} in version ${version}.`),
    error: ({ error }) => console.warn(error),
  };
  const identity = await loadIdentity(isOnline, (text) => setText("feed-end", text));
  device = await Device.open({
    ...identity,
    storage: new IndexedDbStorage(),
    hasConsent: hasContinuousConsent(),
    fetch: fetchVisibly,
    fetchPersonalSlate,
    onEvent(event) {
      eventHandlers[event.type]?.(event);
      if (device) showStatus();
    },
  });
  followConsent(device); // Before the next `await`: the switch may have changed while the device opened.
  deviceReset.attachDevice(() => {
    lastResult = "";
    view?.restart();
    view?.surfaces.clear();
    for (const id of ["events", "requests"]) getElement(id).replaceChildren();
    return device.reset();
  });
  const photoStore = new BrowserPhotoStore();
  const photos = await PhotoCache.open(device, photoStore, fetchPhoto);
  view = new FeedView(device, photos, {
    defaultCurrency: DEFAULT_CURRENCY,
    onEvent: (textContent, isInterest) =>
      prependEntry(
        "events",
        Object.assign(document.createElement("li"), { textContent, className: isInterest ? "interest" : "" }),
      ),
    onOrder: (durationMs) => setText("rerank-time", `${durationMs.toFixed(1)} ms`),
  });
  let wasOnline = isOnline();
  const applyNetworkState = (event) => {
    const { type, saveData } = navigator.connection ?? {};
    device.setMetered(type === "cellular" || saveData === true);
    if (isOnline() && (!wasOnline || event?.type === "online")) device.notifyOnline();
    wasOnline = isOnline();
    showStatus();
  };
  const startSession = () => {
    device.startSession();
    view.restart();
    showStatus();
  };
  const endSession = () => {
    lastResult = ""; // It would read as the result of this session.
    view.tracker.endFocus();
    return device.endSession();
  };

  for (const type of ["online", "offline", "storage", "change", "pageshow"])
    addEventListener(type, applyNetworkState);
  navigator.connection?.addEventListener("change", applyNetworkState);
  onpagehide = () => void endSession();
  onpageshow = ({ persisted }) => persisted && startSession();
  getElement("finish-session").onclick = async () => {
    await endSession();
    device.allowBackgroundUpload();
    startSession();
  };
  setInterval(showStatus, STATUS_INTERVAL_MS);
  // Sooner than the usual timer, so that a visitor sees the outcome. It follows the upload, not behaviour.
  setInterval(() => device.getStatus().pendingUploadCount && device.requestSync(), OUTCOME_POLL_MS);
  applyNetworkState();
  startSession();
  const byteCounts = await photoStore.listByteCounts();
  setInterval(() => setText("image-count", byteCounts.size), STATUS_INTERVAL_MS);
}

getElement("reset").onclick = () => {
  if (getElement("consent").checked) getElement("consent").click();
  deviceReset.start();
};
for (const type of ["online", "offline"]) addEventListener(type, () => (isDisconnected = type === "offline"));
getElement("feed").addEventListener("keydown", ({ key }) => key === "Escape" && getElement("tunnel").focus());
showNetworkState("Connecting", false);
navigator.serviceWorker?.register("service-worker.js");
openStorefront().catch((error) => setText("feed-end", error.message));
