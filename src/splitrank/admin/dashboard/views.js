// Pure functions from an overview to elements.

import { createElement } from "./dom.js";

const SHED_LEVELS = ["nothing", "uploads", "personalization", "slate refreshes"];
const SEVERITIES = ["bad", "notice", "unknown", "good"];
const SEVERITY_BY_STATE = {
  ready: "good",
  improving: "good",
  starting: "notice",
  draining: "notice",
  isolated: "notice",
  flat: "unknown",
  unknown: "unknown",
};
const MAX_LINK_COUNT = 5;
const MAX_RATE_ROW_COUNT = 500;

const getSeverity = (state) => SEVERITY_BY_STATE[state] ?? "bad";
const formatNumber = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 });
const formatPercent = (fraction) => (fraction > 0 && fraction < 0.005 ? "<1%" : `${Math.round(100 * fraction)}%`);
const formatLatency = (milliseconds) => (milliseconds ? `≤ ${milliseconds} ms` : "–");
const formatMegabits = (byteCount) => formatNumber((8 * byteCount) / 1e6);
const formatLabel = (label) => label.replaceAll("_", " ");
const formatLag = (lag) => ({ 0: "latest", 5: "over 4 behind", none: "no model" })[lag] ?? `${lag} behind`;
const sumValues = (values) => Object.values(values).reduce((total, value) => total + value, 0);
const hasReport = (node) => node.report?.model_version > 0;

const createFigure = (text, severity = "") => createElement("div", { class: `figure ${severity}` }, text);
const createNote = (...children) => createElement("p", {}, ...children);
const createState = (state, text = state) => createElement("span", { class: `state ${getSeverity(state)}` }, text);
const createLink = ({ name, dashboard_url }) => createElement("a", dashboard_url ? { href: dashboard_url } : {}, name);

function createBar(label, fraction, text = formatPercent(fraction)) {
  const bar = createElement("progress", { value: fraction, "aria-label": label });
  return createElement("div", { class: "bar" }, createElement("span", {}, label), bar, createElement("span", {}, text));
}

function createShareBars(counts, format = formatLabel) {
  const entries = Object.entries(counts).filter(([, count]) => count > 0);
  return entries.map(([label, count]) => createBar(format(label), count / sumValues(counts)));
}

/** Coordinates run from 0 to 100, from the top left. */
function createChart(label, ...paths) {
  return createElement("svg", { viewBox: "0 -4 100 108", preserveAspectRatio: "none", role: "img", "aria-label": label }, ...paths);
}

const createPath = (className, d, title = "") => createElement("path", { class: className, d }, createElement("title", {}, title));

/** The line has a gap wherever the value was unknown. */
function createSparkline(history, field) {
  const values = history.map(({ totals }) => totals?.[field] ?? null);
  const maximum = Math.max(...values) || 1;
  const duration = history.at(-1).time - history[0].time || 1;
  const commands = history.map(({ time }, index) => {
    if (values[index] === null) return "";
    return `${index && values[index - 1] !== null ? "L" : "M"}${(100 * (time - history[0].time)) / duration},${100 - (100 * values[index]) / maximum}`;
  });
  return createChart("The last three minutes", createPath("line", commands.join("")));
}

function createTable(headers, rows) {
  const createRow = (tag, cells, attributes) => createElement("tr", attributes, ...cells.map((cell) => createElement(tag, {}, cell)));
  const table = createElement("table", {}, createRow("th", headers, {}), ...rows.map(([id, ...cells]) => createRow("td", cells, { id })));
  return createElement("div", { class: "table", tabindex: 0 }, table);
}

function mergeCounts(records, field) {
  const totals = {};
  for (const [label, count] of records.flatMap((record) => Object.entries(record[field])).sort()) {
    totals[label] = (totals[label] ?? 0) + count;
  }
  return totals;
}

/** Returns null if no node reports. */
export function getTotals(nodes) {
  const reports = nodes.filter(hasReport).map((node) => node.report);
  if (!reports.length) return null;
  const listValues = (field) => reports.map((report) => report[field] ?? 0);
  const syncRates = mergeCounts(reports, "sync_rates");
  const { acknowledged = 0, refused = 0 } = mergeCounts(reports, "upload_rates");
  return {
    uploadRate: acknowledged,
    refusedUploadRate: refused,
    syncRates,
    syncRate: sumValues(syncRates),
    latency: Math.max(...listValues("request_p99_ms")) || null, // Unknown without requests.
    shedLevel: Math.max(...listValues("shed_level")),
    egressRate: sumValues(listValues("egress_rate")),
    utilization: sumValues(listValues("utilization")) / reports.length,
    refusalRates: mergeCounts(reports, "refusal_rates"),
    lagRates: mergeCounts(reports, "version_lag_rates"),
    libraryRates: mergeCounts(reports, "library_rates"),
    outcomeCounts: mergeCounts(reports, "outcome_counts"),
  };
}

function createUtilization({ totals, nodes }) {
  const sorted = nodes.filter(hasReport).sort((first, second) => second.report.utilization - first.report.utilization);
  const width = 100 / Math.max(sorted.length, 12);
  const describeNode = ({ name, report }) => `${name}, ${formatPercent(report.utilization)}`;
  const columns = sorted.map((node, index) =>
    createPath("column", `M${index * width},100v${-Math.max(100 * node.report.utilization, 2)}h${0.75 * width}V100`, describeNode(node)),
  );
  const chart = createChart("The utilization of each gateway", createPath("axis", "M0,0H100"), ...columns);
  return [createFigure(formatPercent(totals.utilization)), chart, createNote(`Busiest: ${describeNode(sorted[0])}`)];
}

function createBuffer({ status: { pending_upload_count, buffer_size, store_usage_fractions, shards } }) {
  return [
    createFigure((shards.every((shard) => shard.is_available) ? "" : "≥ ") + formatNumber(pending_upload_count)),
    createNote(`Uploads awaiting a version; a full buffer is ${formatNumber(buffer_size)}`),
    createBar("buffer fill", pending_upload_count / buffer_size),
    ...store_usage_fractions.map((usage, group) => createBar(`store ${group} quota`, usage ?? 0, usage === null ? "down" : undefined)),
  ];
}

function createStaleness({ status: { recent_versions } }) {
  const lagCounts = {};
  for (const [lag, count] of Object.entries(mergeCounts(recent_versions, "counted_by_lag"))) {
    const label = lag > 3 ? "over 3 behind" : formatLag(lag);
    lagCounts[label] = (lagCounts[label] ?? 0) + count;
  }
  lagCounts["too stale"] = sumValues(recent_versions.map((version) => version.stale_upload_count));
  return [createFigure(formatNumber(sumValues(lagCounts))), createNote("Uploads in the latest versions, by base"), ...createShareBars(lagCounts)];
}

function describeWinRate({ first_version, last_version, report_count, rate, lower_bound, upper_bound }) {
  const versions = first_version === last_version ? `Version ${last_version}` : `Versions ${first_version}–${last_version}`;
  const [percent, lower, upper] = [rate, lower_bound, upper_bound].map((fraction) => formatNumber(100 * fraction));
  return `${versions} won ${percent}% (${lower}–${upper}%) of ${formatNumber(report_count)} comparisons with earlier ones`;
}

function createQuality({ status }) {
  const { direction = "unknown", recent = null, history = [] } = status.quality_trend ?? {};
  const range = Math.max(0.1, ...history.flatMap((each) => [0.5 - each.lower_bound, each.upper_bound - 0.5]));
  const getY = (rate) => 50 - (50 * (rate - 0.5)) / range;
  const intervals = history.flatMap((each, index) => {
    const x = (100 * (index + 0.5)) / history.length;
    return [
      createPath("interval", `M${x},${getY(each.lower_bound)}V${getY(each.upper_bound)}`, describeWinRate(each)),
      createPath("point", `M${x},${getY(each.rate)}v0.01`, describeWinRate(each)),
    ];
  });
  const axis = createPath("axis", "M0,50H100", "50%: no change");
  return [
    createFigure(direction, getSeverity(direction)),
    ...(history.length ? [createChart("Win rates with 99.9% intervals, oldest first", axis, ...intervals)] : []),
    createNote(recent ? describeWinRate(recent) : "No device has compared this model with an earlier one yet"),
    createBar("alert evidence", Math.min(status.quality?.evidence ?? 0, 1)),
  ];
}

function createExperiments({ status: { experiments } }) {
  const createArms = ({ name, arms }) => [createNote(name), ...arms.map((arm) => createBar(arm.name, arm.fraction, arm.fraction.toLocaleString("en", { style: "percent", maximumSignificantDigits: 6 })))];
  return [createFigure(experiments.length || "none"), ...experiments.flatMap(createArms)];
}

function createRates({ status, rates: { rows, start, end, version } }) {
  const notes = status.counter_fraction ? [] : [createNote("Devices send no counters")];
  if (!rows.length && version !== status.latest_version) return [createFigure("unknown", "unknown"), ...notes];
  if (!rows.length) return [createFigure("none"), notes[0] ?? createNote("No version has counted a counter yet")];
  const formatShare = (fraction) => `${(100 * fraction).toFixed(2)}%`;
  const formatRate = (rate) => (rate ? `${formatShare(rate.value)} (${formatShare(rate.lower_bound)} to ${formatShare(rate.upper_bound)})` : "unknown");
  const cells = rows.slice(0, MAX_RATE_ROW_COUNT).map((row) => [
    `rate:${[row.surface, row.campaign, row.arm, row.version]}`,
    row.campaign ? `campaign ${row.campaign}` : row.surface || "home feed",
    row.version ? `version ${row.version}` : row.arm || "all",
    formatNumber(row.counter_count),
    ...[row.reach, row.tap_rate, row.cart_rate].map(formatRate),
  ]);
  const omission = rows.length > cells.length ? ` The first ${cells.length} of ${rows.length} rows.` : "";
  return [
    ...notes,
    createNote(`${start} to ${end}, with 95% intervals. Means over the sessions within each device's privacy budget.${omission}`),
    createTable(["Tiles", "Devices", "Counters", "Reach", "Tap rate", "Cart rate"], cells),
  ];
}

function createVersions({ status }) {
  const rows = status.recent_versions.toReversed().map((version) => [
    `version:${version.version}`,
    version.version,
    version.source_version ? `rollback to ${version.source_version}` : formatLabel(version.kind),
    new Date(1000 * version.published_at).toLocaleString(),
    formatNumber(version.counted_upload_count),
    formatNumber(version.stale_upload_count),
    version.feature_space.slice(0, 8),
  ]);
  return [createTable(["Version", "Kind", "Published", "Counted", "Stale", "Feature space"], rows)];
}

const REPORT_COLUMNS = {
  Version: (report) => report.model_version,
  Busy: (report) => formatPercent(report.utilization),
  Connections: (report) => formatNumber(report.connection_count),
  "Slates/s": (report) => formatNumber(sumValues(report.sync_rates)),
  "Uploads/s": (report) => formatNumber(report.upload_rates.acknowledged ?? 0),
  "Mbit/s": (report) => formatMegabits(report.egress_rate),
  p99: (report) => formatLatency(report.request_p99_ms),
  Shedding: (report) => SHED_LEVELS[report.shed_level],
};

function createNodes({ nodes }) {
  const getRank = (node) => 2 * SEVERITIES.indexOf(getSeverity(node.state)) + (node.role === "gateway");
  const sorted = nodes.toSorted((first, second) => getRank(first) - getRank(second) || first.name.localeCompare(second.name, "en", { numeric: true }));
  const counts = [...Map.groupBy(sorted, (node) => node.state)].map(([state, group]) => createState(state, `${group.length} ${state}`));
  const rows = sorted.map((node) => [
    `node:${node.name}`,
    createLink(node),
    createElement("div", {}, createState(node.state), createElement("small", {}, node.detail)),
    node.role,
    node.url,
    ...Object.values(REPORT_COLUMNS).map((formatCell) => (hasReport(node) ? formatCell(node.report) : "–")),
  ]);
  return [createNote(...counts), createTable(["Name", "State", "Role", "Gateway", ...Object.keys(REPORT_COLUMNS)], rows)];
}

// Each has an id, a title, the part of the state without which it is unknown, and its view.
const SECTIONS = [
  ["slates", "Slates per second", "totals", ({ totals, history }) => [
    createFigure(formatNumber(totals.syncRate)),
    createSparkline(history, "syncRate"),
    ...createShareBars(totals.syncRates),
  ]],
  ["adoption", "Version adoption", "status", ({ totals, status }) => [
    createFigure(`Version ${status.latest_version}`),
    ...status.recent_versions.slice(-1).map((version) => createNote(`Devices rank with the weights of version ${version.validated_version}`)),
    createNote("Held by devices when they sync"),
    ...createShareBars(totals?.lagRates ?? {}, formatLag),
  ]],
  ["uploads", "Uploads saved per second", "totals", ({ totals, history }) => [
    createFigure(formatNumber(totals.uploadRate)),
    createSparkline(history, "uploadRate"),
    createNote(`${formatNumber(totals.refusedUploadRate)} more are refused`),
  ]],
  ["quality", "Model quality", "status", createQuality],
  ["nodes", "Nodes", "nodes", createNodes],
  ["latency", "Request time, p99", "totals", ({ totals, history }) => [
    createFigure(formatLatency(totals.latency)),
    createSparkline(history, "latency"),
    createNote("Slowest node, queueing included"),
  ]],
  ["utilization", "Gateway utilization", "totals", createUtilization],
  ["egress", "Egress to devices", "totals", ({ totals: { egressRate, syncRate }, history }) => [
    createFigure(`${formatMegabits(egressRate)} Mbit/s`),
    createSparkline(history, "egressRate"),
    createNote(syncRate ? `${formatNumber(egressRate / syncRate / 1024)} KiB for each slate` : ""),
  ]],
  ["shedding", "Shedding and refusals", "totals", ({ totals: { refusalRates, shedLevel } }) => [
    createFigure(`${formatNumber(sumValues(refusalRates))} / s`),
    createNote(`Shedding ${SHED_LEVELS[shedLevel]}`),
    ...createShareBars(refusalRates),
  ]],
  ["library", "Library adoption", "totals", ({ totals: { libraryRates } }) => [
    createFigure(sumValues(libraryRates) ? formatPercent((libraryRates.complete ?? 0) / sumValues(libraryRates)) : "–"),
    createNote("Complete on devices when they sync"),
    ...createShareBars(libraryRates),
  ]],
  ["buffer", "Upload buffer", "status", createBuffer],
  ["staleness", "Staleness mix", "status", createStaleness],
  ["outcomes", "Outcomes told to devices", "totals", ({ totals: { outcomeCounts } }) => [
    createFigure(formatNumber(sumValues(outcomeCounts))),
    createNote("Since each node started"),
    ...createShareBars(outcomeCounts),
  ]],
  ["experiments", "Running experiments", "status", createExperiments],
  ["rates", "Tap and cart rates", "rates", createRates],
  ["versions", "Latest versions", "status", createVersions],
];

/** A node that the observer cannot reach may be stopped, so it is named only if none answers. */
function suggestDashboards({ observer_name, nodes }) {
  const others = nodes.filter((node) => node.name !== observer_name && node.dashboard_url);
  const getLastState = (node) => node.last_state ?? node.state;
  const running = others.filter((node) => !["down", "unreachable"].includes(getLastState(node)));
  const createLinks = (linked) => linked.slice(0, MAX_LINK_COUNT).flatMap((node, index) => [index ? " or " : " ", createLink(node)]);
  if (running.length) return [" Try the dashboard of", ...createLinks(running), "."];
  const unreachable = others.filter((node) => getLastState(node) === "unreachable");
  return unreachable.length ? [` No other store node answers ${observer_name}. Only if it is cut off,`, ...createLinks(unreachable), " may have a dashboard."] : [];
}

function createAlerts(overview) {
  const { warnings, status } = overview;
  const alerts = warnings.map((text) => createNote(...text.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part))));
  if (!status) alerts[0]?.append(...suggestDashboards(overview));
  return createElement("div", { id: "alerts", role: "alert" }, ...alerts);
}

function describeCluster({ observer_name, nodes, status }) {
  if (!status) return "";
  const catalog = status.catalog ? `${formatNumber(status.catalog.item_count)} items, catalog revision ${status.catalog.revision}. ` : "";
  return `${catalog}Figures of ${nodes.filter(hasReport).length} of ${nodes.length} nodes, as seen from ${observer_name}.`;
}

export function createSignedOutPage() {
  const note = createNote("Your credential is no longer valid. ", createElement("a", { href: "" }, "Sign in"), " with another one.");
  return [createElement("header", {}, createElement("h1", {}, "SplitRank")), createElement("div", { id: "alerts", role: "alert" }, note)];
}

export function createPage(overview, history, rates) {
  const state = { ...overview, history, rates: overview.status && rates, totals: overview.status && getTotals(overview.nodes) };
  const sections = SECTIONS.map(([id, title, requiredPart, createView]) => {
    const content = state[requiredPart] ? createView(state) : [createFigure("unknown", "unknown")];
    return createElement("section", { id }, createElement("h2", {}, title), ...content);
  });
  const header = createElement("header", {}, createElement("h1", {}, "SplitRank"), createNote(describeCluster(overview)));
  return [header, createAlerts(overview), createElement("main", {}, ...sections)];
}
