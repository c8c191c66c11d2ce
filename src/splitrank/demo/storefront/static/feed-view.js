// The scrolling grid: it asks the device for one row at a time, and reports what the shopper does.

import { drawPicture } from "./pictures.js";
import { DomTracker, TileList } from "./splitrank.js";
import { SurfacesView } from "./surfaces-view.js";

const TILES_PER_ROW = 2;
const NO_TILES = { getNextTiles: () => [] }; // For a hidden page, whose list refills itself after a logout.

const getName = (tile) => tile.title || tile.itemId;
const formatPrice = (price, currency) =>
  price && new Intl.NumberFormat(undefined, { style: "currency", currency }).format(price);

function describeEvent({ kind, tile, dwellMs }) {
  if (kind === "dwell") return `Lingered ${(dwellMs / 1000).toFixed(1)} s on ${getName(tile)}`;
  return `${kind === "tap" ? "Tapped" : "Skipped"} ${getName(tile)}`;
}

function describeEnd(device) {
  if (!device.modelVersion) return "Loading the first slate…";
  return device.libraryFraction < 1
    ? "More products arrive with the next sync."
    : "You have seen every product.";
}

export class FeedView {
  #feed = document.getElementById("feed");
  #grid = document.getElementById("tiles");
  #end = document.getElementById("feed-end");
  #template = document.getElementById("tile-template").content.firstElementChild;
  #homePage;
  #departmentPage;
  #page; // The one of those two that is shown.
  #drawnTiles = new WeakSet();

  /** `onEvent` receives a description of each event, and `onOrder` the duration of each re-rank. */
  constructor(device, photos, { defaultCurrency, onEvent, onOrder }) {
    Object.assign(this, { device, photos, defaultCurrency, onOrder });
    const createPage = () => ({
      list: new TileList(device, () => setTimeout(() => this.update())), // One task for each row.
      elements: new Map(), // By the key of their tile.
      scrollTop: 0,
    });
    this.#page = this.#homePage = createPage();
    this.#departmentPage = createPage();
    this.#departmentPage.list.source = NO_TILES;
    this.surfaces = new SurfacesView(device, this);
    this.tracker = new DomTracker(device, {
      root: this.#feed,
      onTileEvent: (event) => {
        if (event.kind !== "skip") this.#elements.get(event.tile.key)?.classList.add("liked");
        onEvent(describeEvent(event), event.kind !== "skip");
        if (event.kind === "tap") setTimeout(() => this.surfaces.showLists(event.tile));
      },
    });
    this.#feed.addEventListener("scroll", () => this.update(), { passive: true });
    addEventListener("resize", () => this.update());
    // The browser moves the focus after this listener, so the next row must exist by then.
    this.#grid.addEventListener("keydown", ({ key, shiftKey, target }) => {
      if (key !== "Tab" || shiftKey || target !== this.#grid.lastElementChild) return;
      this.#appendRow();
      this.#drawTiles(this.list.tiles);
    });
  }

  get list() {
    return this.#page.list;
  }

  get #elements() {
    return this.#page.elements;
  }

  /** Discard the tiles of both pages, for a new session or shopper. */
  restart() {
    this.tracker.clear();
    for (const page of [this.#homePage, this.#departmentPage]) page.list.clear();
    this.#homePage.scrollTop = 0;
  }

  /** Show a new list of the tiles of `surface`. Without one, return to the home feed as it was left. */
  showSurface(surface) {
    this.tracker.endFocus();
    for (const element of this.#elements.values()) this.tracker.unobserve(element);
    this.#page.scrollTop = this.#feed.scrollTop;
    this.#departmentPage.list.clear();
    this.#departmentPage.elements.clear();
    this.#departmentPage.list.source = surface ?? NO_TILES;
    this.#page = surface ? this.#departmentPage : this.#homePage;
    this.#grid.replaceChildren(...this.#elements.values());
    this.#drawTiles(this.list.tiles);
    for (const tile of this.list.tiles) this.tracker.observe(this.#elements.get(tile.key), tile);
    this.#feed.scrollTop = surface ? 0 : this.#page.scrollTop;
  }

  /** Draw the list. A row is added only as it comes into view, so that it reflects every earlier event. */
  update() {
    this.#drawTiles(this.list.tiles);
    if (this.#end.getBoundingClientRect().top < this.#feed.getBoundingClientRect().bottom) this.#appendRow();
  }

  #appendRow() {
    const { tiles } = this.list;
    const startTime = performance.now();
    this.list.appendTiles(TILES_PER_ROW); // Any change of the list leads to another update.
    const isExhausted = this.list.tiles === tiles;
    if (!isExhausted) this.onOrder(performance.now() - startTime);
    this.#end.textContent = isExhausted ? describeEnd(this.device) : "";
  }

  #drawTiles(tiles) {
    const keys = new Set(tiles.map(({ key }) => key));
    for (const [key, element] of this.#elements) {
      if (keys.has(key)) continue;
      this.tracker.unobserve(element);
      this.#elements.delete(key);
      element.remove();
    }
    for (const tile of tiles) {
      if (!this.#elements.has(tile.key))
        this.#elements.set(tile.key, this.#grid.appendChild(this.#template.cloneNode(true)));
      if (!this.#drawnTiles.has(tile)) this.#drawTile(this.#elements.get(tile.key), tile);
    }
  }

  #drawTile(element, tile) {
    drawPicture(element.querySelector(".picture"), tile, this.photos);
    element.querySelector(".brand").textContent = [tile.label, tile.brand].filter(Boolean).join(" · ");
    element.querySelector(".name").textContent = element.title = getName(tile);
    const currency = tile.currency || this.defaultCurrency;
    const regularPrice = Object.assign(document.createElement("s"), {
      textContent: tile.salePrice && formatPrice(tile.regularPrice, currency),
    });
    element.querySelector(".price").replaceChildren(`${formatPrice(tile.price, currency)} `, regularPrice);
    Object.assign(element.dataset, {
      itemId: tile.itemId,
      category: tile.category,
      isReranked: tile.isReranked,
    });
    element.oncontextmenu = (event) => event.pointerType === "touch" && event.preventDefault();
    this.#drawnTiles.add(tile);
    this.surfaces.addCategory(tile);
    this.tracker.observe(element, tile);
  }
}
