// Polls /v1/status. Values enter the page as text nodes only, never as markup.

const POLL_INTERVAL_MS = 2000;
const HISTORY_LENGTH = 90;
const SHED_LEVELS = ["nothing", "uploads", "personalization", "slate refreshes"];
const histories = { slates: [], latency: [] };

const formatNumber = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 });
const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
const formatLatency = (milliseconds) => (milliseconds ? `≤ ${milliseconds} ms` : "–");
const formatLag = (lag) => ({ 0: "latest", none: "no model" })[lag] ?? `${lag} behind`;
const sumValues = (values) => Object.values(values).reduce((total, value) => total + value, 0);
const setContent = (id, ...children) => document.getElementById(id).replaceChildren(...children);

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

const createFigure = (text) => createElement("div", { className: "figure" }, text);
const createNote = (text) => createElement("p", {}, text);

function createBar(label, fraction, text = formatPercent(fraction)) {
  const bar = createElement("progress", { value: fraction, ariaLabel: label });
  return createElement("div", { className: "bar" }, createElement("span", {}, label), bar, createElement("span", {}, text));
}

function createShareBars(counts, formatLabel = (label) => label.replaceAll("_", " ")) {
  const total = sumValues(counts);
  const entries = Object.entries(counts).filter(([, count]) => count > 0);
  return entries.map(([label, count]) => createBar(formatLabel(label), count / total));
}

function createSparkline(history, value) {
  history.push(value);
  history.splice(0, history.length - HISTORY_LENGTH);
  const maximum = Math.max(...history) || 1;
  const [svg, line] = ["svg", "polyline"].map((tag) => document.createElementNS("http://www.w3.org/2000/svg", tag));
  svg.setAttribute("viewBox", `0 -5 ${Math.max(history.length - 1, 1)} 110`);
  svg.setAttribute("preserveAspectRatio", "none");
  line.setAttribute("points", history.map((sample, index) => `${index},${100 - (100 * sample) / maximum}`).join(" "));
  svg.append(line);
  return svg;
}

function createTable(headers, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headers), ...rows.map((cells) => createRow("td", cells)));
}

function mergeCounts(records, field) {
  const totals = {};
  for (const record of records) {
    for (const [label, count] of Object.entries(record[field])) totals[label] = (totals[label] ?? 0) + count;
  }
  return totals;
}

function renderServing({ nodes, latest_version }) {
  const reports = nodes.map((node) => node.report);
  const syncRates = mergeCounts(reports, "sync_rates");
  const syncRate = sumValues(syncRates);
  setContent("slates", createFigure(formatNumber(syncRate)), createSparkline(histories.slates, syncRate), ...createShareBars(syncRates));
  const latency = Math.max(...reports.map((report) => report.request_p99_ms ?? 0));
  setContent("latency", createFigure(formatLatency(latency)), createSparkline(histories.latency, latency), createNote("Slowest node, queueing included"));
  const refusalRates = mergeCounts(reports, "refusal_rates");
  const shedLevel = Math.max(...reports.map((report) => report.shed_level));
  setContent("shedding", createFigure(`${formatNumber(sumValues(refusalRates))} / s`), createNote(`Shedding ${SHED_LEVELS[shedLevel]}`), ...createShareBars(refusalRates));
  setContent("adoption", createFigure(`Version ${latest_version}`), createNote("Held by devices when they sync"), ...createShareBars(mergeCounts(reports, "version_lag_rates"), formatLag));
  const outcomeCounts = mergeCounts(reports, "outcome_counts");
  setContent("outcomes", createFigure(formatNumber(sumValues(outcomeCounts))), createNote("Since each node started"), ...createShareBars(outcomeCounts));
  const rows = nodes.map(({ name, state, url, report }) => [
    name,
    createElement("span", { className: state }, state),
    url,
    report.model_version || "–",
    formatNumber(report.connection_count),
    ...[report.sync_rates, report.upload_rates].map((rates) => formatNumber(sumValues(rates))),
    formatLatency(report.request_p99_ms),
    SHED_LEVELS[report.shed_level],
  ]);
  setContent("nodes", createTable(["Name", "State", "Gateway", "Version", "Connections", "Slates/s", "Uploads/s", "p99", "Shedding"], rows));
}

function renderLearning({ pending_upload_count, buffer_size, store_usage_fractions, recent_versions, quality }) {
  setContent(
    "buffer",
    createFigure(formatNumber(pending_upload_count)),
    createNote(`Uploads awaiting a version; a full buffer is ${formatNumber(buffer_size)}`),
    createBar("buffer fill", pending_upload_count / buffer_size),
    ...store_usage_fractions.map((usage, group) => createBar(`store ${group} quota`, usage ?? 0, usage === null ? "down" : undefined)),
  );
  const staleCount = sumValues(recent_versions.map((version) => version.stale_upload_count));
  const lagCounts = {};
  for (const [lag, count] of Object.entries(mergeCounts(recent_versions, "counted_by_lag"))) {
    const label = lag > 3 ? "over 3 behind" : formatLag(lag);
    lagCounts[label] = (lagCounts[label] ?? 0) + count;
  }
  lagCounts["too stale"] = staleCount;
  setContent("staleness", createFigure(formatNumber(sumValues(lagCounts))), createNote("Uploads in the latest versions, by base"), ...createShareBars(lagCounts));
  if (quality?.report_count) {
    const note = `Wins against version ${quality.reference_version} in ${formatNumber(quality.report_count)} randomized reports`;
    setContent("quality", createFigure(formatPercent(quality.win_count / quality.report_count)), createNote(note), createBar("alert evidence", Math.min(quality.evidence, 1)));
  } else {
    setContent("quality", createFigure("–"), createNote("No comparison reports yet"));
  }
  const rows = recent_versions.toReversed().map((version) => [
    version.version,
    version.source_version ? `rollback to ${version.source_version}` : version.kind.replace("_", " "),
    new Date(1000 * version.published_at).toLocaleString(),
    formatNumber(version.counted_upload_count),
    formatNumber(version.stale_upload_count),
    version.feature_space.slice(0, 8),
  ]);
  setContent("versions", createTable(["Version", "Kind", "Published", "Counted", "Stale", "Feature space"], rows));
}

async function refreshPage() {
  try {
    // An absolute URL without the credentials that the address bar may hold, which fetch refuses.
    const response = await fetch(new URL("v1/status", location.origin + location.pathname));
    const status = await response.json();
    if (!response.ok) throw new Error(status.error);
    const { catalog, warnings } = status;
    setContent("summary", catalog ? `${formatNumber(catalog.item_count)} items, catalog revision ${catalog.revision}` : "");
    setContent("alerts", ...warnings.map(createNote));
    renderServing(status);
    renderLearning(status);
  } catch (error) {
    setContent("alerts", createNote(`The figures below are out of date: ${error.message}`));
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

refreshPage();
