// Lists that may be long.

import { button, fill, h, p, rows } from "./dom.js";
import { folded } from "./words.js";

/** How many rows a list shows at first. */
const atFirst = 10;

/** @type {<T>(all: T[], draw: (one: T) => HTMLElement, ifNone: string) => HTMLElement} */
export function longList(all, draw, ifNone) {
  const list = rows(all.slice(0, atFirst).map(draw), ifNone);
  const more = button("Show more", () => {
    list.append(...all.slice(list.children.length, 2 * list.children.length).map(draw));
    more.hidden = list.children.length === all.length;
  });
  return h("div", "stack", list, all.length > atFirst && p(more));
}

/** A long list with a search box, if it is long enough to need one.
 * @type {<T>(all: T[], nameOf: (one: T) => string, draw: (one: T) => HTMLElement, ifNone: string) => Child} */
export function searchable(all, nameOf, draw, ifNone) {
  const list = h("div", "", longList(all, draw, ifNone));
  const words = h("input", { type: "search", placeholder: "Search by name", ariaLabel: "Search by name" });
  words.oninput = () => {
    const found = all.filter((one) => folded(nameOf(one)).includes(folded(words.value)));
    fill(list, longList(found, draw, "Nothing has that in its name."));
  };
  return [all.length > atFirst && words, list];
}
