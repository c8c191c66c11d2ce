/** Skips, dwells and taps from the elements of a web page, with a mouse or a touch screen. */

import type { Tile } from "./feed.js";
import { type EventRecorder, type VisibilityOptions, VisibilityTracker } from "./visibility.js";

const VISIBLE_FRACTION = 0.5;
const THRESHOLDS = [0, 0.1, 0.25, VISIBLE_FRACTION]; // A tile may be much taller than the screen.

export class DomTracker extends VisibilityTracker {
  private readonly tiles = new WeakMap<EventTarget, Tile>();
  private readonly visibleElements = new Set<Element>();
  private readonly listeners = new AbortController();
  private readonly observer: IntersectionObserver;
  private readonly root?: Element;
  private hasMouse = matchMedia("(hover: hover)").matches;
  private pointedTile?: Tile;

  /** `options.root` is the element that scrolls, if that is not the page. */
  constructor(device: EventRecorder, options: VisibilityOptions & { root?: Element } = {}) {
    super(device, options);
    this.root = options.root;
    this.observer = new IntersectionObserver((entries) => this.handleIntersections(entries), {
      root: this.root,
      threshold: THRESHOLDS,
    });
    // Capturing reports a dwell before the app's own scroll handler asks for more tiles.
    const settings = { capture: true, passive: true, signal: this.listeners.signal };
    for (const type of ["scroll", "visibilitychange"])
      document.addEventListener(type, () => this.restartFocus(), settings);
    for (const type of ["pointermove", "pointerdown", "pointerout"] as const)
      document.addEventListener(type, (event) => this.handlePointer(event), settings);
    const handleClick = (event: Event) => {
      const tile = this.findTile(event);
      if (tile) this.recordTap(tile);
    };
    document.addEventListener("click", handleClick, settings);
  }

  observe(element: Element, tile: Tile): void {
    this.tiles.set(element, tile);
    this.observer.observe(element);
  }

  override clear(): void {
    super.clear();
    this.observer.disconnect();
    this.visibleElements.clear();
    this.pointedTile = undefined;
  }

  close(): void {
    this.endFocus();
    this.clear();
    this.listeners.abort();
  }

  private findTile(event: Event): Tile | undefined {
    const element = event.composedPath().find((target) => this.tiles.has(target));
    return element && this.tiles.get(element);
  }

  private handlePointer(event: PointerEvent): void {
    const hadMouse = this.hasMouse;
    this.hasMouse = event.pointerType !== "touch";
    if (event.type === "pointerout" && event.relatedTarget) return; // The next move names the new element.
    const tile = event.type === "pointerout" ? undefined : this.findTile(event);
    if (tile !== this.pointedTile || hadMouse !== this.hasMouse) this.restartFocus(tile);
  }

  private restartFocus(pointedTile?: Tile): void {
    this.pointedTile = pointedTile;
    if (pointedTile) this.startFocus([pointedTile], true);
    else if (this.hasMouse || document.hidden) this.endFocus();
    else this.startFocus(this.findMiddleTiles());
  }

  /** Return the visible row that is nearest to the middle of the feed. */
  private findMiddleTiles(): Tile[] {
    const getMiddle = (element: Element) => {
      const { top, height } = element.getBoundingClientRect();
      return top + height / 2;
    };
    const middle = this.root ? getMiddle(this.root) : innerHeight / 2;
    const elements = [...this.visibleElements];
    const distances = elements.map((element) => Math.abs(getMiddle(element) - middle));
    const maxDistance = Math.min(...distances) + 1;
    return elements
      .filter((_, index) => distances[index] <= maxDistance)
      .map((each) => this.tiles.get(each)!);
  }

  private handleIntersections(entries: IntersectionObserverEntry[]): void {
    for (const { target, intersectionRatio, intersectionRect, rootBounds } of entries) {
      const screenFraction = intersectionRect.height / (rootBounds?.height || innerHeight);
      if (Math.max(intersectionRatio, screenFraction) >= VISIBLE_FRACTION) this.visibleElements.add(target);
      else this.visibleElements.delete(target);
    }
    if (!this.pointedTile) this.restartFocus();
    this.setVisibleTiles([...this.visibleElements].map((element) => this.tiles.get(element)!));
  }
}
