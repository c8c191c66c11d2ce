// A tile's picture: its prefetched photo, else its preview, else a symbol. None of them causes a request.

// The first pattern that matches a whole word applies.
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

const createImage = (src, className) => Object.assign(new Image(), { src, className, alt: "" });

const drawnTiles = new WeakMap(); // By element, so that a slow photo cannot replace that of a later tile.

/** `photos` is a `PhotoCache`. */
export async function drawPicture(element, tile, photos) {
  const hue = [...tile.category].reduce((hash, character) => (hash * 31 + character.codePointAt(0)) % 360, 7);
  element.style.setProperty("--hue", hue);
  if (drawnTiles.get(element)?.image !== tile.image || !element.querySelector(".photo"))
    element.replaceChildren(
      tile.preview
        ? createImage(tile.preview, "preview")
        : (findSymbol(tile.category) ?? findSymbol(tile.title) ?? "🛍️"),
    );
  drawnTiles.set(element, tile);
  const photoUrl = tile.canShowImage && (await photos.readDataUrl(tile.image));
  if (!photoUrl) return;
  const photo = createImage(photoUrl, "photo");
  photo.onload = () => drawnTiles.get(element) === tile && element.replaceChildren(photo);
}
