// A bucket can hold a file and a folder of one name, but no disk can. So the page adds neither beside the other.

import { ask } from "./node.js";
import { nameOf, parentOf } from "./words.js";

/** Lists each folder once, and not at all if it is not there. */
export class Twins {
  /** The keys of what each folder holds. Those of folders end with a slash.
   * @type {Map<string, Promise<Set<string>>>} */
  #listed = new Map();

  /** Fails if a path, or a folder on the way to it, has the name of something of the other kind.
   * @param {Path} path @param {AbortSignal} [signal] @returns {Promise<void>} */
  async refuse({ bucket, key }, signal) {
    const way = [];
    for (let step = key; step; step = parentOf(step)) way.unshift(step);
    for (const step of way) {
      const there = await this.#list({ bucket, key: parentOf(step) }, signal);
      if (there.has(step)) continue;
      const isFolder = step.endsWith("/");
      if (there.has(isFolder ? step.slice(0, -1) : `${step}/`))
        throw new Error(`a ${isFolder ? "file" : "folder"} there is called ${nameOf(step)} too. Rename one of them`);
      return;
    }
  }

  /** @param {Path} folder @param {AbortSignal} [signal] @returns {Promise<Set<string>>} */
  #list(folder, signal) {
    const id = `${folder.bucket}/${folder.key}`;
    const listing = this.#listed.get(id) ?? keysIn(folder, signal);
    this.#listed.set(id, listing);
    listing.catch(() => this.#listed.get(id) === listing && this.#listed.delete(id));
    return listing;
  }
}

/** @type {(folder: Path, signal?: AbortSignal) => Promise<Set<string>>} */
async function keysIn(folder, signal) {
  const keys = new Set();
  /** @type {string | undefined} */
  let after;
  do {
    const page = await ask("files/list", { ...folder, after }, signal);
    for (const key of [...page.folders, ...page.files.map((file) => file.key)]) keys.add(key);
    after = page.next;
  } while (after);
  return keys;
}
