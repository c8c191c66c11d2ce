// Product pictures. Images load in the SDK's prefetch order, never because a tile appeared.

const CONCURRENT_LOAD_COUNT = 4;
const CANVAS_WIDTH = 340;
// Shown for a product without a loaded image. The first matching pattern applies.
const SYMBOLS = Object.entries({
  "sneaker|running shoe": "👟",
  "hiking boot": "🥾",
  boot: "👢",
  "sandal|clog": "🩴",
  slipper: "🥿",
  heel: "👠",
  "loafer|shoe": "👞",
  "jacket|coat|parka|fleece|blazer|puffer|windbreaker|poncho": "🧥",
  vest: "🦺",
  "dress|skirt": "👗",
  "blouse|tunic|cardigan": "👚",
  tank: "🎽",
  "shirt|hoodie|sweater|polo|top": "👕",
  short: "🩳",
  "jean|legging|chino|jogger|pant|trouser|overall|culotte": "👖",
  headphone: "🎧",
  speaker: "🔊",
  charger: "🔌",
  watch: "⌚",
  keyboard: "⌨️",
  cam: "📷",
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
  "\\bhat|\\bcap\\b": "🧢",
  glove: "🧤",
  scarf: "🧣",
  sock: "🧦",
  "necklace|ring|bracelet": "💍",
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
  "bag|tote": "👜",
}).map(([pattern, symbol]) => [new RegExp(pattern, "i"), symbol]);

const findSymbol = (text) => SYMBOLS.find(([pattern]) => pattern.test(text))?.[1];

export class Pictures {
  #images = new Map();
  #queue = [];
  #activeCount = 0;
  #isOnline;
  #onLoad;

  constructor(isOnline, onLoad) {
    this.#isOnline = isOnline;
    this.#onLoad = onLoad;
  }

  /** Load `urls` in order, and forget the images that are no longer listed. */
  prefetch(urls) {
    const listed = new Set(urls.filter((url) => /^https?:\/\//.test(url)));
    for (const url of this.#images.keys()) if (!listed.has(url)) this.#images.delete(url);
    this.#queue = [...listed].filter((url) => !this.#images.has(url));
    while (this.#activeCount < CONCURRENT_LOAD_COUNT && this.#queue.length && this.#isOnline())
      this.#loadQueue();
  }

  /** Fill `element` with the tile's symbol, and with its image if that has already loaded. */
  render(element, tile) {
    const hue = [...tile.category].reduce(
      (hash, character) => (hash * 31 + character.codePointAt(0)) % 360,
      7,
    );
    element.style.setProperty("--hue", hue);
    element.textContent = findSymbol(tile.category) ?? findSymbol(tile.title) ?? "🛍️";
    const image = this.#images.get(tile.image);
    if (!image?.naturalWidth) return;
    // Inserting an <img>, even the loaded one, can fetch it again and so reveal that the tile appeared.
    const height = (CANVAS_WIDTH * image.naturalHeight) / image.naturalWidth;
    const canvas = Object.assign(document.createElement("canvas"), { width: CANVAS_WIDTH, height });
    canvas.getContext("2d").drawImage(image, 0, 0, CANVAS_WIDTH, height);
    element.replaceChildren(canvas);
  }

  async #loadQueue() {
    this.#activeCount++;
    while (this.#queue.length && this.#isOnline()) {
      const url = this.#queue.shift();
      const image = Object.assign(new Image(), { referrerPolicy: "no-referrer", alt: "" });
      this.#images.set(url, image);
      await new Promise((resolve) => Object.assign(image, { onload: resolve, onerror: resolve, src: url }));
      this.#onLoad();
    }
    this.#activeCount--;
  }
}
