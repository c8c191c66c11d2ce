// Product pictures. Images load in the SDK's prefetch order, never because a tile appeared.

const CONCURRENT_LOAD_COUNT = 4;
const CANVAS_WIDTH = 340;
const LOAD_TIMEOUT_MS = 20_000;
const MAX_DRAW_DELAY_MS = 400;
const UNKNOWN_IMAGE_BYTES = 64_000;
const CACHE_NAME = "images";
// Shown for a product without a loaded image. The first pattern that matches a whole word applies.
const SYMBOLS = Object.entries({
  "sneaker|running shoe": "👟",
  "hiking boot": "🥾",
  boot: "👢",
  "sandal|clog": "🩴",
  slipper: "🥿",
  heel: "👠",
  "loafer|shoe": "👞",
  "jacket|raincoat|coat|parka|fleece|blazer|puffer|windbreaker|poncho": "🧥",
  vest: "🦺",
  "dress|skirt": "👗",
  "blouse|tunic|cardigan": "👚",
  tank: "🎽",
  "shirt|tshirt|sweatshirt|hoodie|sweater|polo|top": "👕",
  short: "🩳",
  "jean|legging|chino|jogger|pant|trouser|overall|culotte": "👖",
  headphone: "🎧",
  speaker: "🔊",
  charger: "🔌",
  "watch|smartwatch": "⌚",
  keyboard: "⌨️",
  "camera|webcam|cam": "📷",
  tablet: "📱",
  "monitor|router": "🖥️",
  skillet: "🍳",
  mug: "☕",
  "kettle|teapot": "🫖",
  blender: "🥤",
  bowl: "🥣",
  kitchen: "🍴",
  backpack: "🎒",
  umbrella: "☂️",
  wallet: "👛",
  "hat|cap": "🧢",
  glove: "🧤",
  "scarf|scarves": "🧣",
  sock: "🧦",
  "necklace|earring|ring|bracelet": "💍",
  lamp: "💡",
  "pillow|blanket|sleeping": "🛏️",
  candle: "🕯️",
  mirror: "🪞",
  vase: "🏺",
  clock: "🕰️",
  "rug|curtain|towel": "🧶",
  tent: "⛺",
  bottle: "🍶",
  lantern: "🏮",
  outdoors: "🏕️",
  lipstick: "💄",
  serum: "💧",
  soap: "🧼",
  beauty: "🧴",
  "bag|handbag|tote": "👜",
}).map(([pattern, symbol]) => [new RegExp(`\\b(${pattern})(e?s)?\\b`, "i"), symbol]);

const findSymbol = (text) => SYMBOLS.find(([pattern]) => pattern.test(text))?.[1];

const getCacheKey = (url) => `image?${new URLSearchParams({ url })}`; // The URL itself would be normalized.

const loadImage = (src) =>
  new Promise((resolve, onerror) => {
    const image = new Image();
    Object.assign(image, { referrerPolicy: "no-referrer", onload: () => resolve(image), onerror, src });
  });

async function decodeBlob(blob) {
  const url = URL.createObjectURL(blob);
  return loadImage(url).finally(() => URL.revokeObjectURL(url));
}

export class Pictures {
  #images = new Map(); // By URL: a stored Blob, or an Image in memory if its host forbids reading it.
  #isLoading = false;
  #pendingElements = new Map(); // The URL of each displayed picture whose image has not loaded.

  /** `onChange` receives the number of cached images. */
  static async open(device, isOnline, onChange) {
    const cache = await caches.open(CACHE_NAME);
    const pictures = Object.assign(new Pictures(), { device, isOnline, onChange, cache });
    const readEntry = async (key) => [
      new URL(key.url).searchParams.get("url"),
      await (await cache.match(key)).blob(),
    ];
    const entries = await Promise.all((await cache.keys()).map(readEntry));
    pictures.#images = new Map(entries);
    device.setCachedImages(new Map(entries.map(([url, blob]) => [url, blob.size])));
    onChange(entries.length);
    return pictures;
  }

  /** Load what the SDK lists, until its budget is spent or a whole list fails. */
  async prefetch() {
    for (let hasLoaded = true; hasLoaded && !this.#isLoading && this.isOnline();) {
      hasLoaded = false;
      const { type, saveData } = navigator.connection ?? {};
      const urls = this.device.getPrefetchUrls({ isMetered: type === "cellular" || saveData === true });
      if (urls.length === 0) return;
      const loadUrls = async () => {
        while (urls.length > 0 && this.isOnline()) if (await this.#loadUrl(urls.shift())) hasLoaded = true;
      };
      this.#isLoading = true;
      await Promise.all(Array.from({ length: CONCURRENT_LOAD_COUNT }, loadUrls));
      this.#isLoading = false;
    }
  }

  /** Fill `element` with the tile's symbol, and with its image once that is prefetched. */
  render(element, tile) {
    const hue = [...tile.category].reduce(
      (hash, character) => (hash * 31 + character.codePointAt(0)) % 360,
      7,
    );
    element.style.setProperty("--hue", hue);
    element.textContent = findSymbol(tile.category) ?? findSymbol(tile.title) ?? "🛍️";
    if (this.#images.has(tile.image)) this.#drawImage(element, tile.image);
    else this.#pendingElements.set(element, tile.image);
  }

  async #drawImage(element, url) {
    const cached = this.#images.get(url);
    const image = cached instanceof Blob ? await decodeBlob(cached).catch(() => null) : cached;
    if (!image?.naturalWidth) return;
    // Inserting an <img>, even the loaded one, can fetch it again and so reveal that the tile appeared.
    const height = (CANVAS_WIDTH * image.naturalHeight) / image.naturalWidth;
    const canvas = Object.assign(document.createElement("canvas"), { width: CANVAS_WIDTH, height });
    canvas.getContext("2d").drawImage(image, 0, 0, CANVAS_WIDTH, height);
    element.replaceChildren(canvas);
  }

  async #loadUrl(url) {
    const image = /^https?:\/\//.test(url) && (await this.#downloadImage(url).catch(() => null));
    if (!image) return this.device.recordFailedImage(url);
    this.#images.set(url, image);
    for (const [element, pendingUrl] of this.#pendingElements) {
      if (pendingUrl === url || !element.isConnected) this.#pendingElements.delete(element);
      // Drawing at once would delay the next download, which the image host can time.
      if (pendingUrl === url)
        setTimeout(() => this.#drawImage(element, url), Math.random() * MAX_DRAW_DELAY_MS);
    }
    for (const evicted of this.device.recordCachedImage(url, image.size ?? UNKNOWN_IMAGE_BYTES)) {
      this.#images.delete(evicted);
      await this.cache.delete(getCacheKey(evicted));
    }
    this.onChange(this.#images.size);
    return true;
  }

  async #downloadImage(url) {
    const signal = AbortSignal.timeout(LOAD_TIMEOUT_MS);
    const response = await fetch(url, { credentials: "omit", referrerPolicy: "no-referrer", signal }).catch(
      () => null,
    );
    if (!response) return signal.aborted ? null : loadImage(url);
    if (!response.ok) return null;
    const blob = await response.blob();
    await this.cache.put(getCacheKey(url), new Response(blob));
    return blob;
  }
}
