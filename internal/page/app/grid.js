// A list or a grid of any length. Only the items that can be seen have elements.

import { h } from "./dom.js";

const rowHeight = 52;
const captionHeight = 30;
/** Rows beyond the edges that are drawn too. */
const margin = 2;

/**
 * @typedef {object} Owner
 * @property {(item: Item, signal: AbortSignal) => Child} draw the signal is aborted once the item is out of sight
 * @property {(item: Item) => void} open
 * @property {() => void} selected
 */

export class Grid {
  /** @type {Item[]} */
  items = [];
  /** @type {Set<Item>} */
  selection = new Set();
  tiles = false;

  /** @type {Map<Item, {element: HTMLElement, gone: AbortController}>} */
  #shown = new Map();
  #canvas = h("div", "canvas");
  #cursor = 0;
  #owner;

  /** @param {Owner} owner @param {AbortSignal} signal */
  constructor(owner, signal) {
    this.#owner = owner;
    const properties = { className: "grid", role: "listbox", tabIndex: 0, ariaLabel: "Files" };
    this.element = h("div", { ...properties, ariaMultiSelectable: "true" }, this.#canvas);
    this.element.onscroll = () => this.draw();
    this.element.onkeydown = (event) => this.#press(event);
    const sizes = new ResizeObserver(() => this.draw());
    sizes.observe(this.element);
    signal.addEventListener("abort", () => {
      sizes.disconnect();
      for (const { gone } of this.#shown.values()) gone.abort();
    });
  }

  /** The selected items, or else the one that the keyboard is on.
   * @returns {Item[]} */
  chosen() {
    return this.selection.size ? [...this.selection] : this.items.slice(this.#cursor, this.#cursor + 1);
  }

  /** @param {Iterable<Item>} items @returns {void} */
  select(items) {
    this.selection = new Set(items);
    this.draw();
    this.#owner.selected();
  }

  /** @returns {{columns: number, width: number, height: number}} */
  #shape() {
    const room = this.#canvas.clientWidth;
    if (!this.tiles) return { columns: 1, width: room, height: rowHeight };
    const columns = Math.max(3, Math.floor(room / 170));
    const width = Math.floor(room / columns);
    return { columns, width, height: width + captionHeight };
  }

  /** @returns {void} */
  draw() {
    const { columns, width, height } = this.#shape();
    const { scrollTop, clientHeight } = this.element;
    const first = Math.max(0, Math.floor(scrollTop / height) - margin) * columns;
    const visible = this.items.slice(first, (Math.ceil((scrollTop + clientHeight) / height) + margin) * columns);
    this.element.classList.toggle("tiles", this.tiles);
    this.element.classList.toggle("selecting", this.selection.size > 0);
    this.element.setAttribute("aria-activedescendant", `item-${this.#cursor}`);
    this.#canvas.style.height = `${Math.ceil(this.items.length / columns) * height}px`;
    for (const [item, { element, gone }] of this.#shown) {
      if (visible.includes(item)) continue;
      gone.abort();
      element.remove();
      this.#shown.delete(item);
    }
    visible.forEach((item, i) => {
      const at = first + i;
      const element = this.#shown.get(item)?.element ?? this.#add(item);
      element.id = `item-${at}`;
      element.ariaPosInSet = String(at + 1);
      element.ariaSetSize = String(this.items.length);
      element.ariaSelected = String(this.selection.has(item));
      element.classList.toggle("cursor", at === this.#cursor);
      element.style.width = `${width}px`;
      element.style.height = `${height}px`;
      element.style.left = `${(at % columns) * width}px`;
      element.style.top = `${Math.floor(at / columns) * height}px`;
    });
  }

  /** @param {Item} item @returns {HTMLElement} */
  #add(item) {
    const gone = new AbortController();
    const element = h("div", { className: "item", role: "option" }, this.#owner.draw(item, gone.signal));
    element.onclick = (event) => this.#click(item, event);
    this.#canvas.append(element);
    this.#shown.set(item, { element, gone });
    return element;
  }

  /** @param {Item} item @returns {void} */
  #toggle(item) {
    if (!this.selection.delete(item)) this.selection.add(item);
    this.select(this.selection);
  }

  /** @param {number} from @returns {void} */
  #extend(from) {
    const range = this.items.slice(Math.min(from, this.#cursor), Math.max(from, this.#cursor) + 1);
    this.select([...this.selection, ...range]);
  }

  /** @param {Item} item @param {MouseEvent} event @returns {void} */
  #click(item, event) {
    const from = this.#cursor;
    this.#cursor = this.items.indexOf(item);
    const onTick = event.target instanceof Element && event.target.closest(".tick");
    if (event.shiftKey) this.#extend(from);
    else if (onTick || event.ctrlKey || event.metaKey || this.selection.size > 0) this.#toggle(item);
    else if (event.detail < 2) this.#owner.open(item); // the first click of two has put another item here
  }

  /** @param {KeyboardEvent} event @returns {void} */
  #press(event) {
    const item = this.items[this.#cursor];
    if (!item || event.altKey) return;
    const step = this.#stepOf(event.key);
    if (step) this.#move(step, event.shiftKey);
    else if (event.key === "Enter") this.#owner.open(item);
    else if (event.key === " ") this.#toggle(item);
    else if (event.key === "Escape") this.select([]);
    else if (event.key === "a" && (event.ctrlKey || event.metaKey)) this.select(this.items);
    else return;
    event.preventDefault();
  }

  /** @param {string} key @returns {number | undefined} */
  #stepOf(key) {
    const { columns, height } = this.#shape();
    const page = columns * Math.max(1, Math.floor(this.element.clientHeight / height));
    const arrows = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columns, ArrowDown: columns };
    return { ...arrows, PageUp: -page, PageDown: page, Home: -Infinity, End: Infinity }[key];
  }

  /** @param {number} step @param {boolean} selecting @returns {void} */
  #move(step, selecting) {
    const from = this.#cursor;
    this.#cursor = Math.max(0, Math.min(from + step, this.items.length - 1));
    const { columns, height } = this.#shape();
    const top = Math.floor(this.#cursor / columns) * height;
    const { scrollTop, clientHeight } = this.element;
    this.element.scrollTop = Math.min(top, Math.max(scrollTop, top + height - clientHeight));
    if (selecting) this.#extend(from);
    this.draw();
  }
}
