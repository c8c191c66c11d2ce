// Connects the SDK to the feed and to the panel beside it. Catalog text is only ever assigned as text.

import { FeedView } from "./feed-view.js";
import { Pictures } from "./pictures.js";
import { Device, IndexedDbStorage, decodeRequest } from "./splitrank.js";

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
  sessionTooShort: "this session is not yet 10 s old",
  queueFull: "too many uploads lack an outcome",
};

const getElement = (id) => document.getElementById(id);
const setText = (id, text) => (getElement(id).textContent = text);
const formatHex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
const isOnline = () => !getElement("tunnel").checked && navigator.onLine;

let sentByteCount = 0;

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
  if (!isOnline()) throw new TypeError("the device is offline");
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

/** Return the stored token, unless the server is a new demo cluster, which would refuse it. */
async function loadIdentity() {
  const stored = JSON.parse(localStorage.getItem("identity"));
  const issued =
    isOnline() &&
    (await fetch("identity", { method: "POST" }).then(
      (response) => response.json(),
      () => null,
    ));
  if (stored && (!issued || issued.gateways[0].url === stored.gateways[0].url)) return stored;
  if (!issued) throw new Error("The first visit needs the network. Leave the tunnel and reload.");
  indexedDB.deleteDatabase("splitrank");
  localStorage.setItem("identity", JSON.stringify(issued));
  return issued;
}

function showNetworkState(serverText, isServerDown) {
  document.body.classList.toggle("offline", !isOnline() || isServerDown);
  setText("network-state", isOnline() ? serverText : "No signal");
}

/** `lastResult` describes how the latest upload ended. */
function describeUploads({ queuedUploadCount, pendingUploadCount, uploadBlocker }, lastResult) {
  const sentences = [
    queuedUploadCount > 0 && `Randomized uploads queued: ${queuedUploadCount}.`,
    pendingUploadCount > 0 && "The server saved the upload. Waiting for the next version.",
    queuedUploadCount + pendingUploadCount === 0 && lastResult,
    uploadBlocker && `No new upload: ${BLOCKER_TEXTS[uploadBlocker]}.`,
  ];
  return sentences.filter(Boolean).join(" ");
}

async function openStorefront() {
  let device, pictures, view;
  let lastResult = "";
  let syncText = "Connecting";
  const showStatus = () => {
    const status = device.getStatus();
    showNetworkState(status.isSyncFailing ? "Server unreachable" : syncText, status.isSyncFailing);
    setText("upload-state", describeUploads(status, lastResult));
    setText("model-version", device.modelVersion || "–");
    setText("library-fraction", `${Math.round(100 * device.libraryFraction)}%`);
  };
  const eventHandlers = {
    install() {
      syncText = `Synced at ${new Date().toLocaleTimeString([], { timeStyle: "short" })}`;
      pictures?.prefetch();
      view?.fill();
    },
    consent: ({ hasConsent }) => (getElement("consent").checked = hasConsent),
    refused: ({ code }) => (lastResult = `The server refused the upload: ${code}.`),
    outcome: ({ status, version }) => (lastResult = `The upload was ${status} in version ${version}.`),
    error: ({ error }) => console.warn(error),
  };
  device = await Device.open({
    ...(await loadIdentity()),
    storage: new IndexedDbStorage(),
    hasConsent: getElement("consent").checked,
    fetch: fetchVisibly,
    onEvent(event) {
      eventHandlers[event.type]?.(event);
      if (device) showStatus();
    },
  });
  pictures = await Pictures.open(device, isOnline, (count) => setText("image-count", count));
  view = new FeedView(device, pictures, {
    defaultCurrency: DEFAULT_CURRENCY,
    onEvent: (textContent, isInterest) =>
      prependEntry(
        "events",
        Object.assign(document.createElement("li"), { textContent, className: isInterest ? "interest" : "" }),
      ),
    onOrder: (durationMs) => setText("rerank-time", `${durationMs.toFixed(1)} ms`),
  });
  const handleNetworkChange = () => {
    showStatus();
    if (isOnline()) device.notifyOnline();
    pictures.prefetch();
  };
  const startSession = () => {
    device.startSession();
    view.restart();
    showStatus();
  };
  const endSession = () => {
    view.tracker.endFocus();
    return device.endSession();
  };

  ononline = onoffline = handleNetworkChange;
  onpagehide = () => void endSession();
  onpageshow = ({ persisted }) => persisted && startSession();
  getElement("tunnel").addEventListener("change", handleNetworkChange);
  getElement("consent").addEventListener("change", ({ target }) =>
    device.setConsent(target.checked).then(showStatus),
  );
  getElement("finish-session").onclick = async () => {
    await endSession();
    device.allowBackgroundUpload();
    startSession();
  };
  setInterval(showStatus, STATUS_INTERVAL_MS);
  // Sooner than the usual timer, so that a visitor sees the outcome. It follows the upload, not behaviour.
  setInterval(() => device.getStatus().pendingUploadCount && device.requestSync(), OUTCOME_POLL_MS);
  startSession();
  pictures.prefetch();
}

for (const id of ["tunnel", "consent"]) {
  getElement(id).checked = localStorage.getItem(id) === "true";
  getElement(id).addEventListener("change", ({ target }) => localStorage.setItem(id, target.checked));
}
getElement("reset").onclick = () => {
  localStorage.clear();
  location.reload();
};
showNetworkState("Connecting", false);
navigator.serviceWorker?.register("service-worker.js");
openStorefront().catch((error) => setText("feed-end", error.message));
