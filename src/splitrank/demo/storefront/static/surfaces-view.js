// The other surfaces: the feed's filter, and three lists that follow the shopper's taps. None causes a request.

const LIST_LENGTH = 3;
const MAX_RANKED_COUNT = 500;

const compareNames = new Intl.Collator(undefined, { sensitivity: "accent" }).compare;

const showItems = (id, items, emptyText) =>
  (document.getElementById(id).textContent =
    items.map((each) => each.title || each.itemId).join(" · ") || emptyText);

export class SurfacesView {
  #select = document.getElementById("surface");
  #cart = [];

  constructor(device, feedView) {
    Object.assign(this, { device, feedView });
    this.#select.onchange = () => {
      const { value } = this.#select;
      feedView.showSurface(value ? device.openSurface("category", { category: value }) : undefined);
    };
  }

  /** A real shop has its own menu. This one offers the departments that the feed has shown. */
  addCategory({ category }) {
    const department = category.split(" > ")[0];
    const next = [...this.#select.options].slice(1).find(({ text }) => compareNames(text, department) >= 0);
    if (department && !(next && compareNames(next.text, department) === 0))
      this.#select.add(new Option(department), next);
  }

  /** Remove everything that follows from the shopper's behaviour. */
  clear() {
    this.#cart = [];
    this.#select.options.length = 1;
    this.feedView.showSurface();
    document.getElementById("lists").hidden = true;
    for (const element of document.querySelectorAll("#lists dd")) element.textContent = "";
  }

  /** The tapped tiles stand for a cart, and the feed's tiles for a list of the app's own, such as search results. */
  showLists(tile) {
    const { device } = this;
    document.getElementById("lists").hidden = false;
    this.#cart = [...this.#cart.slice(1 - LIST_LENGTH), tile];
    const listed = this.feedView.list.tiles
      .slice(-MAX_RANKED_COUNT)
      .filter((each) => each.itemId !== tile.itemId);
    showItems("similar", device.getSimilarTiles(tile, LIST_LENGTH), "None on this device");
    showItems("complementary", device.getComplementaryTiles(this.#cart, LIST_LENGTH), "None is known");
    showItems("ranked", device.rankItems(listed, { orderWeight: 0 }).slice(0, LIST_LENGTH), "None");
  }
}
