// The scrolling grid: it asks the device for one row at a time, and reports what the shopper does.

const TILES_PER_ROW = 2;
const MIN_ATTENTION_MS = 1000; // A pointer that only crosses a tile is not a dwell.

export class FeedView {
  #feed = document.getElementById("feed");
  #grid = document.getElementById("tiles");
  #end = document.getElementById("feed-end");
  #template = document.getElementById("tile-template").content.firstElementChild;
  #unreported = new Map(); // Tiles without an event, by element, from the top.
  #attention = null;
  #eventMs = 0;

  /** `onEvent` receives a description of each event, and `onOrder` the duration of each re-rank. */
  constructor(device, pictures, { onEvent, onOrder }) {
    Object.assign(this, { device, pictures, onEvent, onOrder });
    this.#feed.addEventListener("scroll", () => this.#handleScroll(), { passive: true });
    addEventListener("resize", () => this.fill());
  }

  restart() {
    this.#attention = null;
    this.#unreported.clear();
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
      this.onOrder(this.#eventMs + performance.now() - startTime);
      this.#eventMs = 0;
      this.#end.textContent = "";
      this.#grid.append(...tiles.map((tile) => this.#createElement(tile)));
    }
  }

  #createElement(tile) {
    const element = this.#template.cloneNode(true);
    this.pictures.render(element.querySelector(".picture"), tile);
    element.querySelector(".brand").textContent = [tile.label, tile.brand].filter(Boolean).join(" · ");
    element.querySelector(".name").textContent = element.title = tile.title || tile.itemId;
    const regularPrice = Object.assign(document.createElement("s"), {
      textContent: tile.salePrice && tile.regularPrice,
    });
    element.querySelector(".price").append(`${tile.price} ${tile.currency} `, regularPrice);
    Object.assign(element.dataset, {
      itemId: tile.itemId,
      category: tile.category,
      isReranked: tile.isReranked,
    });
    element.onpointerenter = element.onpointermove = () => this.#startAttention(element, tile);
    element.onpointerleave = () => this.#finishAttention();
    element.oncontextmenu = (event) => event.pointerType === "touch" && event.preventDefault();
    element.onclick = () =>
      this.#record(element, `Tapped ${element.title}`, true, () => this.device.recordTap(tile));
    this.#unreported.set(element, tile);
    return element;
  }

  #handleScroll() {
    this.#finishAttention();
    const feedTop = this.#feed.getBoundingClientRect().top;
    for (const [element, tile] of this.#unreported) {
      const { top, height } = element.getBoundingClientRect();
      if (top + height / 2 > feedTop) break;
      this.#record(element, `Skipped ${element.title}`, false, () => this.device.recordSkip(tile));
    }
    this.fill();
  }

  #startAttention(element, tile) {
    if (this.#attention?.element === element) return;
    this.#finishAttention();
    this.#attention = { element, tile, startTime: performance.now() };
    element.classList.add("attended");
  }

  #finishAttention() {
    if (!this.#attention) return;
    const { element, tile, startTime } = this.#attention;
    const dwellMs = performance.now() - startTime;
    this.#attention = null;
    element.classList.remove("attended");
    if (dwellMs < MIN_ATTENTION_MS) return;
    const description = `Lingered ${(dwellMs / 1000).toFixed(1)} s on ${element.title}`;
    this.#record(element, description, true, () => this.device.recordDwell(tile, dwellMs));
  }

  #record(element, description, isInterest, recordEvent) {
    const startTime = performance.now();
    recordEvent();
    this.#eventMs += performance.now() - startTime;
    this.#unreported.delete(element);
    if (isInterest) element.classList.add("liked");
    this.onEvent(description, isInterest);
  }
}
