// A list or a grid of any length, perhaps in groups. Only the items that can be seen have elements.

import { button, h } from "./dom.js";
import { icon } from "./icons.js";

const rowHeight = 52;
const captionHeight = 30;
const titleHeight = 48;
/** What lies within this many pixels of the edges is drawn too. */
const margin = 120;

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
  /** @type {Group[]} */
  groups = [];

  /** @type {View} */
  #view = "rows";
  #shape = { columns: 1, width: 0, height: rowHeight };
  /** @type {Map<Group, HTMLElement>} */
  #titles = new Map();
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
    this.element.onscroll = () => this.#draw();
    this.element.onkeydown = (event) => this.#press(event);
    const sizes = new ResizeObserver(() => this.show(this.items, this.#view, this.groups));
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
    this.#draw();
    this.#owner.selected();
  }

  /** @returns {void} */
  selectAll() {
    this.select(this.items);
  }

  /** @param {EventTarget | null} target @returns {Item | undefined} */
  itemAt(target) {
    return [...this.#shown].find(([, { element }]) => target instanceof Node && element.contains(target))?.[0];
  }

  /** The items that were in sight stay where they are, whatever has come or gone above them.
   * @param {Item[]} items @param {View} view @param {Group[]} groups @returns {void} */
  show(items, view, groups = [{ first: 0, count: items.length }]) {
    const { scrollTop } = this.element;
    const inSight = scrollTop > 0 ? this.#between(scrollTop, scrollTop + this.element.clientHeight) : [];
    const before = inSight.map((at) => ({ item: this.items[at], top: this.#placeOf(at).top }));
    const onCursor = this.#cursor > 0 ? this.items[this.#cursor] : undefined;
    const places = new Map(items.map((item, at) => [/** @type {Item | undefined} */ (item), at]));
    [this.items, this.#view, this.groups] = [items, view, groups];
    this.#cursor = places.get(onCursor) ?? Math.max(0, Math.min(this.#cursor, items.length - 1));
    this.#layOut();
    // A photo whose date has been found moves far. The middle one of the shifts is that of those which have not.
    const shifts = before.flatMap(({ item, top }) => {
      const at = places.get(item);
      return at === undefined ? [] : this.#placeOf(at).top - top;
    });
    const shift = shifts.sort((a, b) => a - b)[shifts.length >> 1];
    if (shift) this.element.scrollTop = scrollTop + shift;
    const selected = [...this.selection].filter((item) => places.has(item));
    if (selected.length < this.selection.size) this.select(selected);
    this.#draw();
    this.element.dispatchEvent(new Event("layout"));
  }

  /** @returns {void} */
  #layOut() {
    this.element.classList.toggle("tiles", this.#view !== "rows");
    this.element.classList.toggle("timeline", this.#view === "timeline");
    const room = this.#canvas.clientWidth;
    const columns = this.#view === "rows" ? 1 : Math.max(3, Math.floor(room / 170));
    const width = Math.floor(room / columns);
    const height = { rows: rowHeight, tiles: width + captionHeight, timeline: width }[this.#view] || 1;
    this.#shape = { columns, width, height };
    let top = 0;
    for (const group of this.groups) {
      group.top = top;
      top += (group.title ? titleHeight : 0) + Math.ceil(group.count / columns) * height;
    }
    this.#canvas.style.height = `${top}px`;
  }

  /** @param {number} at @returns {{left: number, top: number, group?: Group}} */
  #placeOf(at) {
    const { columns, width, height } = this.#shape;
    const group = this.groups.findLast(({ first }) => first <= at);
    const { first = 0, top = 0, title } = group ?? {};
    const row = Math.floor((at - first) / columns);
    return { left: ((at - first) % columns) * width, top: top + (title ? titleHeight : 0) + row * height, group };
  }

  /** The places of the items between two heights.
   * @param {number} from @param {number} to @returns {number[]} */
  #between(from, to) {
    const { columns, height } = this.#shape;
    const places = [];
    for (const { first, count, top = 0, title } of this.groups) {
      const start = top + (title ? titleHeight : 0);
      const end = Math.min(count, Math.ceil((to - start) / height) * columns);
      for (let i = Math.max(0, Math.floor((from - start) / height)) * columns; i < end; i++) places.push(first + i);
    }
    return places;
  }

  /** @returns {void} */
  #draw() {
    const { width, height } = this.#shape;
    const { scrollTop, clientHeight } = this.element;
    const [from, to] = [scrollTop - margin, scrollTop + clientHeight + margin];
    const places = width > 0 ? this.#between(from, to) : [];
    const visible = new Set(places.map((at) => this.items[at]));
    this.element.classList.toggle("selecting", this.selection.size > 0);
    this.element.setAttribute("aria-activedescendant", `item-${this.#cursor}`);
    for (const [item, { element, gone }] of this.#shown) {
      if (visible.has(item)) continue;
      gone.abort();
      element.remove();
      this.#shown.delete(item);
    }
    for (const at of places) {
      const item = /** @type {Item} */ (this.items[at]);
      const element = this.#shown.get(item)?.element ?? this.#add(item);
      const { left, top } = this.#placeOf(at);
      element.id = `item-${at}`;
      element.ariaPosInSet = String(at + 1);
      element.ariaSetSize = String(this.items.length);
      element.ariaSelected = String(this.selection.has(item));
      element.classList.toggle("cursor", at === this.#cursor);
      Object.assign(element.style, { width: `${width}px`, height: `${height}px`, left: `${left}px`, top: `${top}px` });
    }
    this.#drawTitles(this.groups.filter(({ title, top = 0 }) => title && top + titleHeight > from && top < to));
  }

  /** @param {Group[]} groups @returns {void} */
  #drawTitles(groups) {
    for (const [group, element] of this.#titles) {
      if (groups.includes(group)) continue;
      element.remove();
      this.#titles.delete(group);
    }
    for (const group of groups) {
      const element = this.#titles.get(group) ?? this.#addTitle(group);
      element.style.top = `${group.top}px`;
    }
  }

  /** @param {Group} group @returns {HTMLElement} */
  #addTitle(group) {
    const toggle = () => {
      const members = new Set(this.items.slice(group.first, group.first + group.count));
      const others = [...this.selection].filter((item) => !members.has(item));
      this.select(others.length + members.size === this.selection.size ? others : [...others, ...members]);
    };
    const tick = Object.assign(button(icon("check"), toggle, "icon tick"), { ariaLabel: `Select ${group.title}` });
    tick.tabIndex = -1;
    const element = h("div", "group", h("h2", "", group.title), tick);
    this.#canvas.append(element);
    this.#titles.set(group, element);
    return element;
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
    else if (event.key === "a" && (event.ctrlKey || event.metaKey)) this.selectAll();
    else return;
    event.preventDefault();
  }

  /** @param {string} key @returns {number | undefined} */
  #stepOf(key) {
    const { columns, height } = this.#shape;
    const page = columns * Math.max(1, Math.floor(this.element.clientHeight / height));
    const arrows = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columns, ArrowDown: columns };
    return { ...arrows, PageUp: -page, PageDown: page, Home: -Infinity, End: Infinity }[key];
  }

  /** @param {number} step @param {boolean} selecting @returns {void} */
  #move(step, selecting) {
    const from = this.#cursor;
    this.#cursor = Math.max(0, Math.min(from + step, this.items.length - 1));
    const { height } = this.#shape;
    const { top, group } = this.#placeOf(this.#cursor);
    const withTitle = top - (group?.top ?? 0) === titleHeight && group?.title ? top - titleHeight : top;
    const { scrollTop, clientHeight } = this.element;
    this.element.scrollTop = Math.min(withTitle, Math.max(scrollTop, top + height - clientHeight));
    if (selecting) this.#extend(from);
    this.#draw();
  }
}
