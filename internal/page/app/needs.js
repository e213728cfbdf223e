// What waits for the member to act.

import { fill, h, hint, named, p, sentence } from "./dom.js";
import { newDeviceQuestion } from "./newdevice.js";
import { ask } from "./node.js";
import { askForPaper } from "./paper.js";
import { pause } from "./places.js";

/** Seconds between questions, each of which has the node ask the member's laptops. */
const every = 60;
/** A new computer soon finds that it needs its member's word, so the first pauses grow from this. */
const atFirst = 5;

/** Trouble shows above every screen, as does what a guest must know of an owner. Anything less is a mark on the screen that deals with it. */
export const needsBanner = h("div", "trouble stack");

/** @type {(level: Answer["level"], title: string, text: string) => HTMLElement} */
export function finding(level, title, text) {
  return h("li", "row", h("span", `light is-${level}`), h("div", "about", p(named(title)), hint(sentence(text))));
}

/** @type {(needs: Need[]) => HTMLElement} */
export const needsList = (needs) =>
  h(
    "ul",
    "card rows",
    needs.map(({ level, title, text }) => finding(level, title, text)),
  );

let shown = "";

/** @type {(needs: Need[]) => void} */
export function showNeeds(needs) {
  document.body.classList.toggle(
    "votes-wait",
    needs.some(({ kind }) => kind === "vote" || kind === "group"),
  );
  document.body.classList.toggle(
    "more-waits",
    needs.some(({ kind }) => !["vote", "group", "offer", "paper"].includes(kind)),
  );
  document.body.classList.toggle(
    "offers-wait",
    needs.some(({ kind }) => kind === "offer"),
  );
  askForPaper(needs.some(({ kind }) => kind === "paper"));
  // The page has the device's membership from its stage, and sooner.
  const grave = needs.filter(
    ({ kind, level }) => kind === "absent-owner" || (level === "trouble" && kind !== "membership"),
  );
  if (JSON.stringify(grave) === shown) return; // or one that has been opened would close
  shown = JSON.stringify(grave);
  fill(
    needsBanner,
    grave.map(({ kind, title, text }) =>
      kind === "new-device"
        ? newDeviceQuestion()
        : h("details", "problem", h("summary", "", named(title)), p(sentence(text))),
    ),
  );
}

/** @type {(signal: AbortSignal) => Promise<void>} */
export async function followNeeds(signal) {
  for (let wait = atFirst; !signal.aborted; wait = Math.min(2 * wait, every)) {
    const needs = document.hidden ? undefined : await ask("needs", {}, signal).catch(() => undefined);
    if (needs) showNeeds(needs.list);
    await pause(wait, signal);
  }
}
