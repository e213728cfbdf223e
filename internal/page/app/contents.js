// What an open folder holds. It follows the changes that others make.

import { ask, Refusal } from "./node.js";
import { pause } from "./places.js";
import { isPictured } from "./tiles.js";

/** No browser scrolls much further than this many rows. */
export const maxItems = 200_000;
/** Seconds between two questions whether the bucket has changed. They grow while it does not. */
const soonest = 3;
const latest = 30;
/** Listing a bucket again and again takes at most this share of the time. */
const busyShare = 0.1;

/** A timeline has the photos and films at any depth. A search has files of any kind at any depth.
 * @typedef {Path & {search: string, timeline: boolean}} Selection */

/**
 * @typedef {object} Watcher
 * @property {() => void} changed
 * @property {() => void} bucketChanged its policy may have, too
 * @property {() => void} shutOut
 */

export class Contents {
  /** An item stays the same object while its file has the same contents, and so keeps its element and its tick.
   * @type {Map<string, Item>} */
  items = new Map();
  /** Counts the files that a timeline leaves out. */
  others = 0;
  listed = false;
  /** There are more than can be shown. */
  cut = false;

  #mark = "";
  #seconds = 0;
  /** The uploads that have ended since the latest listing began, which it may lack.
   * @type {Item[]} */
  #added = [];
  /** @type {Promise<unknown>} */
  #lastListing = Promise.resolve();
  #what;
  #watcher;
  #signal;

  /** @param {Selection} what @param {Watcher} watcher @param {AbortSignal} signal */
  constructor(what, watcher, signal) {
    this.#what = what;
    this.#watcher = watcher;
    this.#signal = signal;
  }

  /** @returns {Promise<void>} */
  list() {
    const listing = this.#lastListing.then(() => this.#list());
    this.#lastListing = listing.catch(() => null);
    return listing;
  }

  /** @returns {Promise<void>} */
  async #list() {
    const began = performance.now();
    const mark = await this.#askMark(); // first, so that a change during the listing causes another
    const found = this.listed ? new Map() : this.items; // the first listing is shown as it comes
    this.#added = [];
    let shown = 0;
    for await (const page of this.#pages()) {
      for (const item of page) found.set(item.key, this.#sameAs(item));
      if (this.listed || found.size < 2 * shown) continue; // each showing sorts them all
      shown = found.size;
      if (shown > 0 && !this.#what.timeline) this.#watcher.changed();
    }
    for (const item of this.#added) found.set(item.key, this.#sameAs(item));
    [this.items, this.listed, this.#mark] = [found, true, mark];
    this.#seconds = (performance.now() - began) / 1000;
    this.#watcher.changed();
  }

  /** @returns {Promise<string>} */
  #askMark() {
    return ask("files/mark", { bucket: this.#what.bucket, key: "" }, this.#signal);
  }

  /** @param {Item} item @returns {Item} */
  #sameAs(item) {
    const known = this.items.get(item.key);
    const facts = (/** @type {Item} */ { file }) => `${file?.etag} ${file?.size} ${file?.modified}`;
    return known && facts(known) === facts(item) ? Object.assign(known, item) : item;
  }

  /** @returns {AsyncGenerator<Item[]>} */
  async *#pages() {
    const { bucket, key, search, timeline } = this.#what;
    const itemOf = (/** @type {StoredFile} */ file) => ({ key: file.key, file });
    if (timeline) {
      const { moments, others, cut = false } = await ask("files/timeline", { bucket, key }, this.#signal);
      [this.others, this.cut] = [others, cut];
      yield moments.map(itemOf);
      return;
    }
    /** @type {string | undefined} */
    let after;
    let total = 0;
    do {
      const page = await ask("files/list", { bucket, key, after, search }, this.#signal);
      after = page.next;
      total += page.folders.length + page.files.length;
      yield [...page.folders.map((key) => ({ key })), ...page.files.map(itemOf)];
    } while (after && total < maxItems);
    this.cut = Boolean(after);
  }

  /** Takes a file that this tab has just stored.
   * @param {StoredFile} file @returns {void} */
  add(file) {
    const { key, search, timeline } = this.#what;
    if (!file.key.startsWith(key) || (timeline ? !isPictured(file) : search)) return;
    if (file.already && this.items.has(file.key)) return;
    const slash = timeline ? -1 : file.key.indexOf("/", key.length);
    const item = slash < 0 ? { key: file.key, file } : { key: file.key.slice(0, slash + 1) };
    this.#added.push(item);
    this.items.set(item.key, this.#sameAs(item));
    this.#watcher.changed();
  }

  /** @returns {Promise<void>} */
  async follow() {
    for (let wait = soonest; ; wait = Math.min(1.05 * wait, latest)) {
      await pause(Math.max(wait, this.#seconds / busyShare), this.#signal);
      if (this.#signal.aborted) return;
      try {
        if (document.hidden || (await this.#askMark()) === this.#mark) continue;
        wait = soonest;
        this.#watcher.bucketChanged();
        await this.list();
      } catch (error) {
        const isShut = error instanceof Refusal && [403, 404].includes(error.status);
        if (isShut && this.listed) return this.#watcher.shutOut();
      }
    }
  }
}
