// The visitor's token and gateways. All tabs share them, and reload when they are replaced.

const STORAGE_KEY = "identity";
// The token at the time of "New device". The write of another identity therefore ends the reset in the same step.
const RESET_KEY = "reset";
// Set from "New device" until a device has erased the shopper's data.
const ERASING_KEY = "isErasing";
const TIMEOUT_MS = 10_000;
const MIN_RETRY_DELAY_MS = 500;
const MAX_RETRY_DELAY_MS = 8000;

const readIdentity = () => JSON.parse(localStorage.getItem(STORAGE_KEY));
const writeIdentity = (identity) => localStorage.setItem(STORAGE_KEY, JSON.stringify(identity));
const readToken = () => readIdentity()?.token ?? "";

let pageToken = readToken(); // The token of this page's device. Only a first visit changes it without a reload.
let isReloading = false;

const isResetPending = () => localStorage.getItem(RESET_KEY) === pageToken;
const isTokenReplaced = () => ![pageToken, ""].includes(readToken());

/** While it is true, this page's token is the previous shopper's, so no request may carry it. */
export const isTokenRetired = () => isResetPending() || isTokenReplaced();

/** A second `location.reload()` would abort the first, and a replacement causes several `storage` events. */
function reloadOnce() {
  if (isReloading) return;
  isReloading = true;
  location.reload();
}
addEventListener("pagehide", () => (isReloading = false)); // The back/forward cache may restore the page.

async function requestIdentity(isOnline) {
  if (!isOnline) throw new Error("the device is offline");
  const response = await fetch("identity", { method: "POST", signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) throw new Error(`POST /identity returned status ${response.status}`);
  return response.json();
}

/** Resolve after `delayMs`, or as soon as the network, a switch or the stored identity may have changed. */
function waitForRetry(delayMs) {
  const controller = new AbortController();
  return new Promise((resolve) => {
    setTimeout(resolve, delayMs);
    for (const type of ["online", "change", "storage"])
      addEventListener(type, resolve, { signal: controller.signal });
  }).finally(() => controller.abort());
}

/** Reload the page once another tab has replaced `identity`. A page in the back/forward cache can miss that event. */
function watchIdentity(identity) {
  pageToken = identity.token;
  for (const type of ["storage", "pageshow"]) addEventListener(type, () => isTokenReplaced() && reloadOnce());
  return identity;
}

/** Only the first visit waits for the shop's server. It retries until that answers, and passes each failure to `showFailure`. */
export async function loadIdentity(isOnline, showFailure) {
  const stored = readIdentity();
  if (stored) {
    // Other gateways mean a new demo cluster, which would refuse the stored token.
    requestIdentity(isOnline())
      .then(({ gateways }) => gateways[0].url === stored.gateways[0].url || replaceIdentity(isOnline))
      .catch(() => {});
    return watchIdentity(stored);
  }
  for (
    let delayMs = MIN_RETRY_DELAY_MS;
    !readIdentity();
    delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)
  ) {
    const issued = await requestIdentity(isOnline()).catch(console.warn);
    if (readIdentity()) break; // Another tab was faster.
    if (issued) writeIdentity(issued);
    else {
      showFailure(
        isOnline() ? "The shop's server is unreachable. Retrying…" : "The first visit needs the network.",
      );
      await waitForRetry(delayMs);
    }
  }
  return watchIdentity(readIdentity());
}

/** The library stays until the server has issued the new token, so that the feed works offline. */
async function storeNewIdentity(isOnline) {
  const identity = await requestIdentity(isOnline);
  if (isTokenReplaced()) return; // Another tab was faster.
  for (const name of await caches.keys()) if (name.startsWith("splitrank")) await caches.delete(name);
  for (const { name } of await indexedDB.databases())
    if (name.startsWith("splitrank")) indexedDB.deleteDatabase(name);
  // Other tabs see each write separately, and none may find the identity missing or the old one without its reset.
  for (const key of Object.keys(localStorage))
    if (!["tunnel", STORAGE_KEY, RESET_KEY].includes(key)) localStorage.removeItem(key);
  writeIdentity(identity);
  localStorage.removeItem(RESET_KEY);
}

/** Become a new device, in one tab at a time. It rejects if the server does not answer, and otherwise reloads. */
const replaceIdentity = (isOnline) =>
  navigator.locks.request(`identity/${pageToken}`, async () => {
    if (!isTokenReplaced()) await storeNewIdentity(isOnline());
    reloadOnce();
    // The lock could reach another tab before the writes to `localStorage` do, so the page keeps it to its end.
    await new Promise((resolve) => addEventListener("pagehide", resolve));
  });

/** Erase the shopper's data now, and become a new device as soon as the server answers. Every tab takes part. */
export class DeviceReset {
  #eraseShopper;
  #erasing;
  #isReplacing = false;

  constructor(isOnline, showFailure) {
    Object.assign(this, { isOnline, showFailure });
    addEventListener("storage", ({ key, newValue }) => {
      if (key === ERASING_KEY && newValue && isResetPending()) this.#eraseData();
    });
    if (isResetPending()) void this.#replaceIdentity();
  }

  /** Call it once the device is open. `eraseShopper` resolves when the device's storage holds no behaviour. */
  attachDevice(eraseShopper) {
    this.#eraseShopper = eraseShopper;
    addEventListener("pageshow", ({ persisted }) => persisted && isResetPending() && this.#eraseData());
    if (isResetPending() && localStorage.getItem(ERASING_KEY)) this.#eraseData();
  }

  start() {
    try {
      localStorage.setItem(RESET_KEY, pageToken);
      localStorage.setItem(ERASING_KEY, true);
    } finally {
      this.#eraseData();
    }
  }

  #eraseData() {
    this.#erasing = this.#eraseShopper?.().then(() => localStorage.removeItem(ERASING_KEY), console.warn);
    void this.#replaceIdentity();
  }

  async #replaceIdentity() {
    if (this.#isReplacing) return;
    this.#isReplacing = true;
    do {
      try {
        await this.#erasing;
        return await replaceIdentity(this.isOnline);
      } catch {
        this.showFailure();
        await waitForRetry(MAX_RETRY_DELAY_MS);
      }
    } while (isResetPending());
    this.#isReplacing = false;
  }
}
