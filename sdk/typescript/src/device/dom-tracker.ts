/** Skips, dwells and taps from the elements of a web page, with a mouse or a touch screen. */

import type { Tile } from "./feed.js";
import { type EventRecorder, type VisibilityOptions, VisibilityTracker } from "./visibility.js";

const VISIBLE_FRACTION = 0.5;
const MAX_CUT_FRACTION = 0.2;
const THRESHOLDS = [0, 0.1, 0.25, VISIBLE_FRACTION]; // A tile may be much taller than the screen.

export class DomTracker extends VisibilityTracker {
  private readonly tiles = new WeakMap<EventTarget, Tile>();
  private readonly visibleFractions = new Map<Element, number>(); // Of the elements in the viewport.
  private readonly listeners = new AbortController();
  private readonly observer: IntersectionObserver;
  private readonly root?: Element;
  private hasMouse = matchMedia("(hover: hover)").matches;
  private pointer?: PointerEvent; // The latest, while a mouse is over the page.
  private pointedElement?: Element;
  private press?: { tile: Tile; startTime: number }; // Of a finger or a pen.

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
    for (const type of ["pointermove", "pointerdown", "pointerup", "pointercancel", "pointerout"] as const)
      document.addEventListener(type, (event) => this.handlePointer(event), settings);
    const handleClick = (event: Event) => {
      const tile = this.findTargetTile(event);
      if (tile) this.recordTap(tile);
    };
    document.addEventListener("click", handleClick, settings);
  }

  /** Call it again when `element` shows a refreshed `tile`. */
  observe(element: Element, tile: Tile): void {
    this.tiles.set(element, tile);
    this.observer.observe(element);
  }

  /** Call it before removing `element`, whose tile would otherwise count as skipped. */
  unobserve(element: Element): void {
    const tile = this.tiles.get(element);
    if (tile) this.discardVisibleTile(tile);
    this.observer.unobserve(element);
    this.visibleFractions.delete(element);
  }

  override endFocus(): void {
    this.narrowToLongPress();
    super.endFocus();
  }

  override clear(): void {
    super.clear();
    this.observer.disconnect();
    this.visibleFractions.clear();
    this.pointedElement = this.press = undefined;
  }

  close(): void {
    this.endFocus();
    this.clear();
    this.listeners.abort();
  }

  private findTargetTile(event: Event): Tile | undefined {
    const element = event.composedPath().find((target) => this.tiles.has(target));
    return element && this.tiles.get(element);
  }

  private handlePointer(event: PointerEvent): void {
    const hadMouse = this.hasMouse;
    this.hasMouse = event.pointerType === "mouse";
    const hasLeft = event.type === "pointerout" && !event.relatedTarget;
    this.pointer = this.hasMouse && !hasLeft ? event : undefined;
    if (this.hasMouse && !hadMouse) this.narrowFocus(this.findTargetTile(event));
    if (this.findPointedElement() !== this.pointedElement || hadMouse !== this.hasMouse) this.restartFocus();
    if (!this.hasMouse) this.handleTouch(event);
  }

  /** A touch does not end the rest, because only the click or the scrolling that follows shows whom it belongs to. */
  private handleTouch(event: PointerEvent): void {
    if (event.type === "pointerdown") {
      const tile = this.findTargetTile(event);
      this.press = tile && { tile, startTime: performance.now() };
    } else if (event.type !== "pointermove") {
      if (this.narrowToLongPress()) this.endFocus();
      this.press = undefined;
    }
  }

  /** A long press is a dwell on its tile alone. Return whether there was one. */
  private narrowToLongPress(): boolean {
    const { press } = this;
    if (!press || performance.now() - press.startTime < this.minDwellMs) return false;
    this.press = undefined;
    this.narrowFocus(press.tile, press.startTime);
    return true;
  }

  /** It follows from the pointer's position, because tiles also move under a pointer that sends no event. */
  private findPointedElement(): Element | undefined {
    const elements = [...this.visibleFractions.keys()].filter((element) => element.isConnected);
    if (!this.pointer || elements.length === 0) return undefined;
    const tree = elements[0].getRootNode() as Document | ShadowRoot;
    const target = tree.elementFromPoint(this.pointer.clientX, this.pointer.clientY);
    return elements.find((element) => element.contains(target));
  }

  private listVisibleElements(): Element[] {
    return [...this.visibleFractions]
      .filter(([element, fraction]) => fraction >= VISIBLE_FRACTION || element === this.pointedElement)
      .map(([element]) => element);
  }

  private getTiles(elements: Element[]): Tile[] {
    return elements.map((element) => this.tiles.get(element)!);
  }

  private restartFocus(): void {
    this.pointedElement = document.hidden ? undefined : this.findPointedElement();
    if (this.pointedElement) this.startFocus(this.getTiles([this.pointedElement]), true);
    else if (this.hasMouse || document.hidden) this.endFocus();
    else this.focusRow();
  }

  /** Without a pointer, the shopper looks at the middle row or at a row above it that is not cut off. */
  private focusRow(): void {
    const { top, height } = this.root?.getBoundingClientRect() ?? { top: 0, height: innerHeight };
    const focusY = top + height / 2;
    const elements = this.listVisibleElements();
    const findRow = (y: number) => {
      const distances = elements.map((element) => {
        const bounds = element.getBoundingClientRect();
        return Math.abs(bounds.top + bounds.height / 2 - y);
      });
      const maxDistance = Math.min(...distances) + 1;
      return elements.filter((_, index) => distances[index] <= maxDistance);
    };
    const row = findRow(focusY);
    const rowsAbove = elements.filter((element) => {
      const bounds = element.getBoundingClientRect();
      return (
        !row.includes(element) && bounds.top < focusY && top - bounds.top < MAX_CUT_FRACTION * bounds.height
      );
    });
    const firstRow = (this.root?.scrollTop ?? scrollY) > 0 ? undefined : this.getTiles(findRow(top));
    this.startRest(this.getTiles(row), this.getTiles(rowsAbove), firstRow);
  }

  private handleIntersections(entries: IntersectionObserverEntry[]): void {
    for (const { target, isIntersecting, intersectionRatio, intersectionRect, rootBounds } of entries) {
      const screenFraction = intersectionRect.height / (rootBounds?.height || innerHeight);
      if (isIntersecting) this.visibleFractions.set(target, Math.max(intersectionRatio, screenFraction));
      else this.visibleFractions.delete(target);
    }
    // A press may animate its tile or add a row. That must not end the rest before the click.
    if (!this.press && (!this.pointedElement || this.pointedElement !== this.findPointedElement()))
      this.restartFocus();
    this.setVisibleTiles(this.getTiles(this.listVisibleElements()));
  }
}
