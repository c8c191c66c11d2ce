// The scrolling grid: it asks the device for one row at a time, and reports what the shopper does.

import { DomTracker } from "./splitrank.js";

const TILES_PER_ROW = 2;

const getName = (tile) => tile.title || tile.itemId;
const formatPrice = (price, currency) =>
  price && new Intl.NumberFormat(undefined, { style: "currency", currency }).format(price);

function describeEvent({ kind, tile, dwellMs }) {
  if (kind === "dwell") return `Lingered ${(dwellMs / 1000).toFixed(1)} s on ${getName(tile)}`;
  return `${kind === "tap" ? "Tapped" : "Skipped"} ${getName(tile)}`;
}

export class FeedView {
  #feed = document.getElementById("feed");
  #grid = document.getElementById("tiles");
  #end = document.getElementById("feed-end");
  #template = document.getElementById("tile-template").content.firstElementChild;
  #elements = new WeakMap(); // By tile.

  /** `onEvent` receives a description of each event, and `onOrder` the duration of each re-rank. */
  constructor(device, pictures, { defaultCurrency, onEvent, onOrder }) {
    Object.assign(this, { device, pictures, defaultCurrency, onOrder });
    this.tracker = new DomTracker(device, {
      root: this.#feed,
      onTileEvent: (event) => {
        if (event.kind !== "skip") this.#elements.get(event.tile).classList.add("liked");
        onEvent(describeEvent(event), event.kind !== "skip");
      },
    });
    this.#feed.addEventListener("scroll", () => this.fill(), { passive: true });
    addEventListener("resize", () => this.fill());
  }

  restart() {
    this.tracker.clear();
    this.#grid.replaceChildren();
    this.fill();
  }

  /** Add rows only as they come into view, so that each reflects every earlier event. Tiles never move. */
  fill() {
    while (this.#end.getBoundingClientRect().top < this.#feed.getBoundingClientRect().bottom) {
      const startTime = performance.now();
      const tiles = this.device.getNextTiles(TILES_PER_ROW);
      if (tiles.length === 0) {
        if (this.device.modelVersion)
          this.#end.textContent = "You have seen it all. More arrives with the next sync.";
        return;
      }
      this.onOrder(performance.now() - startTime);
      this.#end.textContent = "";
      this.#grid.append(...tiles.map((tile) => this.#createElement(tile)));
    }
  }

  #createElement(tile) {
    const element = this.#template.cloneNode(true);
    this.pictures.render(element.querySelector(".picture"), tile);
    element.querySelector(".brand").textContent = [tile.label, tile.brand].filter(Boolean).join(" · ");
    element.querySelector(".name").textContent = element.title = getName(tile);
    const currency = tile.currency || this.defaultCurrency;
    const regularPrice = Object.assign(document.createElement("s"), {
      textContent: tile.salePrice && formatPrice(tile.regularPrice, currency),
    });
    element.querySelector(".price").append(`${formatPrice(tile.price, currency)} `, regularPrice);
    Object.assign(element.dataset, {
      itemId: tile.itemId,
      category: tile.category,
      isReranked: tile.isReranked,
    });
    element.oncontextmenu = (event) => event.pointerType === "touch" && event.preventDefault();
    this.#elements.set(tile, element);
    this.tracker.observe(element, tile);
    return element;
  }
}
