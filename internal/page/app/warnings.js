// Warns, above every screen, that many files were deleted or replaced.

import { button, fill, h, named, p } from "./dom.js";
import { ask } from "./node.js";
import { go, pause } from "./places.js";
import { isPhone } from "./session.js";
import { when } from "./words.js";

/** Seconds between looks while the member stays on other screens. Each reads some of every bucket's history. */
const every = 300;

export const warningsBanner = h("div", "trouble stack");

/** @type {LargeChange[]} */
let shown = [];
let looks = 0;
let lookedAt = Number.NEGATIVE_INFINITY;

/** @type {(change: LargeChange) => HTMLElement} */
function warning(change) {
  const { bucket, by, began, percent, deleted, overwritten } = change;
  const did = [deleted > 0 && "deleted", overwritten > 0 && "replaced"].filter(Boolean).join(" or ");
  const what = [`About ${percent}% of the files in `, named(bucket), ` were ${did} by ${by}, from ${when(began)}.`];
  const remedy = "If you did not mean that, remove the key or revoke the device, and then undo it.";
  const meant = async () => {
    await ask("changes/meant", { bucket, author: change.author, until: change.ended });
    await look();
  };
  const undo = button("Look in Undo", () => go({ screen: "undo", bucket }));
  const tools = h("div", "tools", undo, !isPhone() && button("I meant that", meant));
  return h("div", { className: "problem question", role: "alert" }, p(what, " ", remedy), tools);
}

/** A look that is not complete takes no warning away.
 * @type {() => Promise<void>} */
async function look() {
  const turn = ++looks;
  lookedAt = performance.now();
  const answer = await ask("changes", {}).catch(() => undefined);
  if (!answer || turn !== looks) return;
  const found = answer.found ?? [];
  const unseen = answer.complete ? [] : shown.filter((old) => !found.some(({ bucket }) => bucket === old.bucket));
  shown = [...found, ...unseen];
  fill(warningsBanner, shown.slice(0, 3).map(warning));
}

/** @type {(afresh: boolean, signal: AbortSignal) => Promise<void>} */
export async function followChanges(afresh, signal) {
  if (afresh) await look();
  while (!signal.aborted) {
    if (!document.hidden && performance.now() - lookedAt >= every * 1000) await look();
    await pause(10, signal);
  }
}
