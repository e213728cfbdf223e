// Goes through the photos that other programs have stored, while the member looks elsewhere.
//
// Their dates take a little of each file, so those are read unasked. Thumbnails take all of it. They are made ahead only
// in a bucket that has guests, as a guest who may only read cannot store them, and each would fetch every photo.

import { button, fill, h, hint } from "./dom.js";
import { ask, mayPass } from "./node.js";
import { pause } from "./places.js";
import { findFacts, findThumbnail, inTurn, learntOf, refusing } from "./tiles.js";
import { count, isShared } from "./words.js";

const atOnce = 2;
const retrySeconds = 30;

export const preparingPanel = h("section", { className: "preparing", ariaLabel: "Preparing photos", hidden: true });

/** @typedef {{bucket: string, file: StoredFile, whole: boolean}} Task */

/** Those that are waiting, and then those that are under way. The same contents under two names are one task.
 * @type {Map<string, Task>} */
const waiting = new Map();
/** @type {Set<string>} */
const begun = new Set();
/** The buckets for which the member has pressed Stop.
 * @type {Set<string>} */
const stopped = new Set();
let stopping = new AbortController();
let workers = 0;

const status = hint();
const stop = () => {
  for (const { bucket } of waiting.values()) stopped.add(bucket);
  waiting.clear();
  stopping.abort();
  stopping = new AbortController();
};
fill(preparingPanel, status, button("Stop preparing", stop, "link"));

/** @type {(task: Task, signal: AbortSignal) => Promise<void>} */
async function carryOut({ bucket, file, whole }, signal) {
  const left = count(waiting.size + 1, "photo");
  while (!signal.aborted && !refusing.has(bucket)) {
    fill(status, whole ? `Making thumbnails for your guests: ${left} to go.` : `Reading the dates of ${left}.`);
    try {
      if (whole) await inTurn(() => findThumbnail(bucket, file, signal), true);
      else if (!learntOf(bucket, file)) await inTurn(() => findFacts(bucket, file, signal), true);
      return;
    } catch (error) {
      if (!mayPass(error)) return; // the file has gone, or this browser cannot read it
      fill(status, `Waiting for laptops to wake, with ${left} to prepare.`);
      await pause(retrySeconds, signal);
    }
  }
}

/** @type {() => Promise<void>} */
async function work() {
  workers++;
  preparingPanel.hidden = false;
  for (const [id, task] of waiting) {
    waiting.delete(id);
    begun.add(id);
    await carryOut(task, stopping.signal);
  }
  preparingPanel.hidden = --workers === 0;
}

/** @type {(bucket: string, files: StoredFile[], whole: boolean) => void} */
function add(bucket, files, whole) {
  for (const file of files) {
    const id = `${whole} ${bucket}/${file.etag}`;
    if (!begun.has(id)) waiting.set(id, { bucket, file, whole });
  }
  while (workers < atOnce && waiting.size > 0) work();
}

/** A timeline asks each time that it is drawn, so each answer is kept for a minute.
 * @type {Map<string, Promise<boolean>>} */
const answers = new Map();

/** @type {(bucket: string) => Promise<boolean>} */
function hasGuests(bucket) {
  const known = answers.get(bucket);
  if (known) return known;
  const answer = ask("access", { bucket }).then(
    (guests) => Boolean(guests?.length),
    () => false,
  );
  answers.set(bucket, answer);
  setTimeout(() => answers.delete(bucket), 60_000);
  return answer;
}

/** @type {(bucket: string, files: StoredFile[]) => Promise<void>} */
export async function prepare(bucket, files) {
  const unmade = files.filter((file) => !file.made && !file.plain);
  if (unmade.length === 0 || stopped.has(bucket) || refusing.has(bucket)) return;
  const unseen = unmade.filter((file) => !file.seen && !learntOf(bucket, file));
  add(bucket, unseen, false);
  if (!isShared(bucket) && (await hasGuests(bucket))) add(bucket, unmade, true);
}

/** For a bucket that has just been shared.
 * @type {(bucket: string) => Promise<void>} */
export async function prepareForGuests(bucket) {
  stopped.delete(bucket);
  answers.delete(bucket);
  const timeline = await ask("files/timeline", { bucket, key: "" }).catch(() => null); // opening it prepares it too
  await prepare(bucket, timeline?.moments ?? []);
}
