// Lets the page load without a network, as an installed app does.

const CACHE_NAME = "storefront";
const FILES = ["./", "storefront.css", "storefront.js", "feed-view.js", "pictures.js", "splitrank.js"];
const URLS = new Set(FILES.map((file) => new URL(file, location).href));

addEventListener("install", (event) =>
  event.waitUntil(caches.open(CACHE_NAME).then((cache) => cache.addAll(FILES))),
);

addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  const url = origin + pathname; // A query, such as a campaign's, names the same file.
  if (URLS.has(url)) event.respondWith(fetch(event.request).catch(() => caches.match(url)));
});
