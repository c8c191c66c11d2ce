// Connects the SDK to the feed and to the panel beside it. Catalog text is only ever assigned as text.

import { FeedView } from "./feed-view.js";
import { Pictures } from "./pictures.js";
import { Device, IndexedDbStorage, decodeRequest } from "./splitrank.js";

const MAX_LOG_LENGTH = 50;
const OUTCOME_POLL_MS = 4000;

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

function showNetworkState() {
  document.body.classList.toggle("offline", !isOnline());
  setText("network-state", isOnline() ? "Online" : "No signal");
}

async function openStorefront() {
  let pictures, view;
  let isAwaitingOutcome = false;
  const showCache = () => {
    setText("model-version", device.modelVersion || "–");
    setText("library-fraction", `${Math.round(100 * device.libraryFraction)}%`);
    pictures?.prefetch();
    view?.fill();
  };
  const eventHandlers = {
    install: showCache,
    consent: ({ hasConsent }) => (getElement("consent").checked = hasConsent),
    queued: () => setText("upload-state", "Trained on the session. One randomized upload is queued."),
    acknowledged: () => setText("upload-state", "The server saved the upload. Waiting for the next version."),
    refused: ({ code }) => setText("upload-state", `The server refused the upload: ${code}.`),
    outcome: ({ status, version }) =>
      setText("upload-state", `The upload was ${status} in version ${version}.`),
    error: ({ error }) => console.warn(error),
  };
  const device = await Device.open({
    ...(await loadIdentity()),
    storage: new IndexedDbStorage(),
    hasConsent: getElement("consent").checked,
    fetch: fetchVisibly,
    onEvent(event) {
      if (event.type === "acknowledged" || event.type === "outcome")
        isAwaitingOutcome = event.type === "acknowledged";
      eventHandlers[event.type]?.(event);
    },
  });
  pictures = await Pictures.open(device, isOnline, (count) => setText("image-count", count));
  view = new FeedView(device, pictures, {
    onEvent: (textContent, isInterest) =>
      prependEntry(
        "events",
        Object.assign(document.createElement("li"), { textContent, className: isInterest ? "interest" : "" }),
      ),
    onOrder: (durationMs) => setText("rerank-time", `${durationMs.toFixed(1)} ms`),
  });
  const handleNetworkChange = () => {
    showNetworkState();
    if (isOnline()) device.notifyOnline();
    pictures.prefetch();
  };
  const startSession = () => {
    device.startSession();
    view.restart();
  };

  ononline = onoffline = handleNetworkChange;
  onpagehide = () => device.endSession();
  getElement("tunnel").addEventListener("change", handleNetworkChange);
  getElement("consent").addEventListener("change", ({ target }) => device.setConsent(target.checked));
  getElement("finish-session").onclick = async () => {
    const reason = getElement("consent").checked
      ? "today's privacy budget is spent"
      : "training needs your consent";
    setText("upload-state", `Nothing to upload: ${reason}.`); // Replaced if an upload is queued.
    await device.endSession();
    device.allowBackgroundUpload();
    startSession();
  };
  // Sooner than the usual timer, so that a visitor sees the outcome. It follows the upload, not behaviour.
  setInterval(() => isAwaitingOutcome && device.requestSync(), OUTCOME_POLL_MS);
  startSession();
  showCache();
}

for (const id of ["tunnel", "consent"]) {
  getElement(id).checked = localStorage.getItem(id) === "true";
  getElement(id).addEventListener("change", ({ target }) => localStorage.setItem(id, target.checked));
}
getElement("reset").onclick = () => {
  localStorage.clear();
  location.reload();
};
showNetworkState();
navigator.serviceWorker?.register("service-worker.js");
openStorefront().catch((error) => setText("feed-end", error.message));
