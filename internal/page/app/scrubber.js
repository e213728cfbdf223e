// The years beside a timeline. Dragging along them scrolls it.

import { fill, h } from "./dom.js";

/** The least distance between two years' labels, in pixels. */
const labelHeight = 20;

export class Scrubber {
  #years = h("div", "years");
  #month = h("span", "month");
  #handle = h("div", "handle", this.#month);
  #grid;

  /** @param {import("./grid.js").Grid} grid */
  constructor(grid) {
    this.#grid = grid;
    const slider = { role: "slider", tabIndex: 0, ariaLabel: "Go to a month", ariaOrientation: "vertical" };
    this.element = h("div", { className: "scrubber", ...slider }, this.#years, this.#handle);
    this.element.onpointerdown = (event) => {
      this.element.setPointerCapture(event.pointerId);
      this.#drag(event);
    };
    this.element.onpointermove = (event) => this.element.hasPointerCapture(event.pointerId) && this.#drag(event);
    this.element.onkeydown = (event) => this.#press(event);
    grid.element.addEventListener("scroll", () => this.#follow());
    grid.element.addEventListener("layout", () => this.#draw());
  }

  /** @returns {number} */
  #range() {
    return this.#grid.element.scrollHeight - this.#grid.element.clientHeight;
  }

  /** @returns {number} */
  #present() {
    return this.#grid.groups.findLastIndex(({ top = 0 }) => top <= this.#grid.element.scrollTop + 1);
  }

  /** @returns {void} */
  #draw() {
    const range = this.#range();
    this.element.classList.toggle("idle", range <= 0);
    const labels = [];
    const oldest = this.#grid.groups.at(-1)?.label;
    let [last, lastAt] = ["", -labelHeight];
    for (const { label = "", top = 0 } of range > 0 ? this.#grid.groups : []) {
      const at = Math.min(top / range, 1) * this.#years.clientHeight;
      const isFirst = label !== last;
      last = label;
      const isCrowded = at - lastAt < labelHeight;
      if (!isFirst || (isCrowded && label !== oldest)) continue;
      if (isCrowded) labels.pop();
      lastAt = at;
      labels.push(h("span", "", label));
      labels.at(-1)?.style.setProperty("top", `${at}px`);
    }
    fill(this.#years, labels);
    this.#follow();
  }

  /** @returns {void} */
  #follow() {
    const share = this.#grid.element.scrollTop / Math.max(this.#range(), 1);
    const title = this.#grid.groups[this.#present()]?.title ?? "";
    this.#handle.style.top = `${this.#years.offsetTop + share * this.#years.clientHeight}px`;
    this.#month.textContent = title;
    Object.assign(this.element, { ariaValueNow: String(Math.round(100 * share)), ariaValueText: title });
  }

  /** @param {PointerEvent} event @returns {void} */
  #drag({ clientY }) {
    const { top, height } = this.#years.getBoundingClientRect();
    this.#grid.element.scrollTop = Math.ceil(((clientY - top) / height) * this.#range());
  }

  /** @param {KeyboardEvent} event @returns {void} */
  #press(event) {
    const step = { ArrowUp: -1, ArrowDown: 1, PageUp: -12, PageDown: 12, Home: -Infinity, End: Infinity }[event.key];
    if (!step) return;
    event.preventDefault();
    const { groups } = this.#grid;
    const to = Math.max(0, Math.min(this.#present() + step, groups.length - 1));
    this.#grid.element.scrollTop = groups[to]?.top ?? 0;
  }
}
