// Work that a reload cuts off leaves a note in the tab, which the page then shows.

import { notify } from "./dom.js";

const prefix = "unfinished ";

/** With no text, the work has ended.
 * @type {(work: string, text?: string) => void} */
export function noteUnfinished(work, text) {
  if (text) sessionStorage.setItem(prefix + work, text);
  else if (!isLeaving) sessionStorage.removeItem(prefix + work);
}

/** Firefox fails the page's requests before it leaves, which would pass for the end of the work. */
let isLeaving = false;
addEventListener("beforeunload", () => {
  isLeaving = true;
  setTimeout(() => {
    isLeaving = false; // the member has chosen to stay
  }, 2000);
});

/** @type {() => void} */
export function tellUnfinished() {
  for (const name of Object.keys(sessionStorage).filter((name) => name.startsWith(prefix))) {
    notify(sessionStorage.getItem(name), true);
    sessionStorage.removeItem(name);
  }
}
