// Lets the page load without a network, as an installed app does.

const CACHE_NAME = "storefront";
const FILES = ["./", "storefront.css", "storefront.js", "feed-view.js", "pictures.js", "splitrank.js"];
const URLS = new Set(FILES.map((file) => new URL(file, location).href));

addEventListener("install", (event) =>
  event.waitUntil(caches.open(CACHE_NAME).then((cache) => cache.addAll(FILES))),
);

addEventListener("fetch", (event) => {
  if (URLS.has(event.request.url))
    event.respondWith(fetch(event.request).catch(() => caches.match(event.request)));
});
