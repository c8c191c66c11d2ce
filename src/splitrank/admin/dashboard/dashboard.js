// The page is a function of the latest overview and its age. An overview that is too old is not shown.

import { updateChildren } from "./dom.js";
import { createPage, createSignedOutPage, getTotals } from "./views.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 7000; // A node answers within 5.5 s, also without the store.
const MAX_AGE_MS = 12000; // From the start of the request.
const HISTORY_MS = 180_000;
const RATES_INTERVAL_MS = 30_000;

const state = { overview: null, requestedAt: 0, failure: "", isSignedOut: false, history: [], rates: null, isFetchingRates: false };

/** Of an expired overview, only the names and links of the nodes are still true. */
function getCurrentOverview({ overview, requestedAt, failure }) {
  if (overview && !failure && Date.now() - requestedAt < MAX_AGE_MS) return overview;
  const { observer_name = location.host, nodes = [] } = overview ?? {};
  const cause = failure || "has sent no recent answer";
  return {
    observer_name,
    nodes: nodes.map((node) => ({ ...node, state: "unknown", last_state: node.state, detail: "", report: null })),
    warnings: overview || failure ? [`The cluster's state is unknown: ${observer_name} ${cause}.`] : [],
    status: null,
  };
}

function renderPage() {
  updateChildren(document.body, state.isSignedOut ? createSignedOutPage() : createPage(getCurrentOverview(state), state.history, state.rates));
}

function fetchPath(path) {
  // An absolute URL without the credentials that the address bar may hold, which fetch refuses.
  const url = new URL(path, location.origin + location.pathname);
  const headers = { "X-Requested-With": "dashboard" }; // A refusal then opens no sign-in box.
  return fetch(url, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
}

/** The rates change with each version, and when a day leaves their period. */
async function updateRates({ latest_version: version }) {
  const requestedAt = Date.now();
  const isCurrent = state.rates?.version === version && requestedAt - state.rates.requestedAt < RATES_INTERVAL_MS;
  if (isCurrent || state.isFetchingRates) return;
  state.isFetchingRates = true;
  const report = await fetchPath("v1/metrics/report").then((response) => (response.ok ? response.json() : null)).catch(() => null);
  Object.assign(state, { rates: report && { ...report, version, requestedAt }, isFetchingRates: false });
  renderPage();
}

async function fetchOverview() {
  const requestedAt = Date.now();
  try {
    const response = await fetchPath("v1/overview");
    if (response.ok) return { overview: await response.json(), requestedAt, failure: "" };
    return { isSignedOut: [401, 403].includes(response.status), failure: `answers with status ${response.status}` };
  } catch {
    return { failure: "does not answer this browser" };
  }
}

async function pollOverview() {
  const time = Date.now();
  Object.assign(state, await fetchOverview());
  if (!state.isSignedOut) setTimeout(pollOverview, Math.min(time - Date.now(), 0) + POLL_INTERVAL_MS);
  const overview = getCurrentOverview(state);
  if (overview.status) updateRates(overview.status);
  state.history = state.history.filter((sample) => sample.time > time - HISTORY_MS);
  state.history.push({ time, totals: overview.status && getTotals(overview.nodes) });
  renderPage();
}

renderPage();
setInterval(renderPage, 1000);
document.addEventListener("visibilitychange", renderPage); // A hidden tab's timers are throttled.
pollOverview();
