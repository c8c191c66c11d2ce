// Lets the page load without waiting for the network, as an installed app does.

const CACHE_NAME = "storefront";
const FILES = [
  "./",
  "storefront.css",
  "storefront.js",
  "feed-view.js",
  "identity.js",
  "pictures.js",
  "splitrank.js",
  "surfaces-view.js",
  "switches.js",
];
const URLS = new Set(FILES.map((file) => new URL(file, location).href));

// It stores all files or none, so their versions always match.
const storeFiles = () =>
  caches
    .open(CACHE_NAME)
    .then((cache) => cache.addAll(FILES.map((file) => new Request(file, { cache: "no-store" }))));

addEventListener("install", (event) => event.waitUntil(storeFiles()));

addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  const url = origin + pathname; // A query, such as a campaign's, names the same file.
  if (!URLS.has(url)) return;
  event.respondWith(caches.match(url).then((response) => response ?? fetch(event.request)));
  if (event.request.mode === "navigate") event.waitUntil(storeFiles().catch(console.warn)); // For the next load.
});
