// The files that are on their way in, and the panel that shows them. They go on while the member looks elsewhere.

import { Bundles } from "./bundles.js";
import { dialog } from "./dialogs.js";
import { button, fill, h, hint, messageOf, named, notify, p, row, sentence } from "./dom.js";
import { Gate } from "./gate.js";
import { longList } from "./lists.js";
import { mayPass, readFromDisk, store, storeFromDisk, Taken } from "./node.js";
import { maxBytes } from "./pictures.js";
import { pause } from "./places.js";
import { ended } from "./session.js";
import { isPictured, makeTiles } from "./tiles.js";
import { Twins } from "./twins.js";
import { noteUnfinished } from "./unfinished.js";
import { count, nameOf, size } from "./words.js";

/** A browser opens six connections to the node, and tiles take four. */
const connections = new Gate(2);
const bundles = new Bundles(connections);
/** Files of up to this size go in bundles, once a batch has so many. */
const bundled = { bytes: 500_000, among: 8 };
/** That many files of bundles are under way at once, tiles included. One that goes alone takes a third of the room. */
const room = 240;
const retrySeconds = 15;

/** An upload that is sent again after a clash replaces only the version that it met, which is over.
 * @typedef {{path: Path, content: Blob | DiskEntry, replace: boolean, over?: string, sent: number, why?: string}} Upload */
/** @typedef {{path: Path, unfit: string}} Unfit */
/** @typedef {{path: Path, content: Blob | DiskEntry} | Unfit} Chosen */
/** @typedef {Iterable<Chosen> | AsyncIterable<Chosen>} Source */

export const uploadPanel = h("section", { className: "uploads stack", ariaLabel: "Uploads", hidden: true });

/** @type {Set<(bucket: string, file: StoredFile) => void>} */
const watchers = new Set();

/** The uploads since the panel was last closed. */
class Batch {
  /** @type {Upload[]} */
  #waiting = [];
  /** @type {Set<Upload>} */
  #sending = new Set();
  /** @type {Upload[]} */
  #clashing = [];
  /** @type {Upload[]} */
  #failed = [];
  /** @type {Unfit[]} */
  #unfit = [];
  #stored = { files: 0, bytes: 0, already: 0 };
  #bytes = 0;
  #room = room;
  #twins = new Twins();
  #listings = 0;
  #stop = new AbortController();

  #title = h("strong", { role: "status" });
  #bar = h("progress", { ariaLabel: "Uploaded so far" });
  #detail = hint();
  #close = button("", () => this.#dismiss());
  #clashes = p();
  #failures = p();
  #showAll = button("Show all", () => this.#listFailures());
  #retry = button("Try again", () => this.#again(this.#failed.splice(0), (u) => u));
  #onClashes = h("div", "question", this.#clashes);
  #onFailures = h("div", "question problem", this.#failures);

  constructor() {
    const skip = button("Skip", () => this.#again(this.#clashing.splice(0), () => undefined));
    const replace = button("Replace", () => this.#again(this.#clashing.splice(0), (u) => u));
    const both = button("Keep both", () => this.#again(this.#clashing.splice(0), renumbered));
    this.#onClashes.append(h("div", "tools", skip, both, replace));
    this.#onFailures.append(h("div", "tools", this.#showAll, this.#retry));
    const state = h("div", "question", h("div", "about", this.#title, this.#detail), this.#close);
    fill(uploadPanel, state, this.#bar, this.#onClashes, this.#onFailures);
  }

  /** @returns {number} */
  unsaved() {
    return this.#left() + this.#clashing.length + this.#failed.length + this.#unfit.length;
  }

  /** @returns {Unfit[]} */
  #notStored() {
    return [...this.#failed.map(({ path, why = "" }) => ({ path, unfit: why })), ...this.#unfit];
  }

  /** @returns {Promise<void>} */
  async #listFailures() {
    const draw = (/** @type {Unfit} */ { path, unfit }) => row("file", named(path.key), sentence(unfit));
    await dialog({ title: "Not stored", body: longList(this.#notStored(), draw, "") });
  }

  /** A listing that goes on counts as one more file.
   * @returns {number} */
  #left() {
    return this.#waiting.length + this.#sending.size + this.#listings;
  }

  /** @param {Source} source @returns {Promise<void>} */
  async addAll(source) {
    this.#listings++;
    this.#twins = new Twins();
    this.#draw();
    try {
      for await (const chosen of source) {
        if (this.#stop.signal.aborted) return;
        if ("unfit" in chosen) this.#unfit.push(chosen);
        else this.#add({ ...chosen, replace: chosen.path.key.endsWith("/"), sent: 0 });
      }
    } finally {
      this.#listings--;
      this.#draw();
    }
  }

  /** @param {Upload} upload @returns {void} */
  #add(upload) {
    this.#waiting.push(upload);
    this.#bytes += upload.content.size;
    this.#begin();
    this.#draw();
  }

  /** @param {Upload[]} uploads @param {(upload: Upload) => Upload | undefined} change @returns {void} */
  #again(uploads, change) {
    this.#twins = new Twins(); // the member may have renamed something
    for (const upload of uploads.map(change)) {
      if (upload) this.#add({ ...upload, sent: 0, why: undefined });
    }
    this.#draw();
  }

  /** @returns {void} */
  #dismiss() {
    if (this.#left() > 0) {
      const more = this.#listings > 0 ? " or more" : "";
      const rest = `${(this.unsaved() - this.#listings).toLocaleString()}${more} had not been`;
      const unsure = this.#sending.size > 0 && ` ${this.#sending.size} of those may have arrived just now.`;
      notify([`Stopped. ${count(this.#stored.files, "file")} had been stored, and ${rest}.`, unsure], true);
    }
    this.#stop.abort();
    noteUnfinished("uploads");
    uploadPanel.hidden = true;
    batch = undefined;
  }

  /** Begins as many as there is room for.
   * @returns {void} */
  #begin() {
    while (this.#room > 0 && !this.#stop.signal.aborted && !ended.aborted) {
      const upload = this.#waiting.shift();
      if (!upload) break;
      this.#sending.add(upload);
      this.#work(upload, upload.content.size <= bundled.bytes && this.#left() + this.#stored.files >= bundled.among);
    }
  }

  /** @param {Upload} upload @param {boolean} isBundled @returns {Promise<void>} */
  async #work(upload, isBundled) {
    const takes = isBundled ? 1 : room / 3;
    this.#room -= takes;
    const file = await this.#send(upload, isBundled).catch((error) => this.#refused(upload, error));
    if (file) await this.#arrived(upload, file);
    this.#sending.delete(upload);
    this.#room += takes;
    this.#begin();
    this.#draw();
  }

  /** A photo is not done until it has its tiles, so that the member keeps the page open for those.
   * @param {Upload} upload @param {StoredFile} file @returns {Promise<void>} */
  async #arrived(upload, file) {
    const { path, content } = upload;
    upload.sent = 0; // it now counts among those stored
    const fromDisk = content instanceof Blob ? async () => content : () => readFromDisk(content.path);
    const contents = content instanceof Blob || file.size <= maxBytes ? fromDisk : undefined;
    const tiles = isPictured(file) && !file.already && makeTiles(path.bucket, file, contents).catch(() => null);
    for (const watcher of watchers) watcher(path.bucket, file);
    await tiles;
  }

  /** Waits an outage out, for as long as the tab is open.
   * @param {Upload} upload @param {boolean} isBundled @returns {Promise<StoredFile>} */
  async #send(upload, isBundled) {
    const { signal } = this.#stop;
    const progress = (/** @type {number} */ sent) => {
      upload.sent = sent;
      this.#draw();
    };
    for (;;) {
      try {
        const { path, content, replace, over } = upload;
        await this.#twins.refuse(path, signal);
        const how = { replace, over, progress, signal, bundles: isBundled ? bundles : undefined };
        const put = () =>
          content instanceof Blob ? store(path, content, how) : storeFromDisk(path, content.path, how);
        const file = await (isBundled ? put() : connections.pass(put));
        this.#stored.files++;
        this.#stored.already += Number(file.already ?? false);
        this.#stored.bytes += file.size;
        return file;
      } catch (error) {
        if (!mayPass(error) || signal.aborted) throw error;
        upload.why = messageOf(error);
        progress(0);
        await pause(retrySeconds, signal);
      }
    }
  }

  /** @param {Upload} upload @param {unknown} error @returns {undefined} */
  #refused(upload, error) {
    upload.why = messageOf(error);
    this.#bytes -= upload.content.size;
    const clashes = error instanceof Taken;
    if (clashes) upload.over = error.etag;
    (clashes ? this.#clashing : this.#failed).push(upload);
  }

  /** @returns {void} */
  #draw() {
    if (this.#stop.signal.aborted) return;
    const left = this.#left();
    const sending = [...this.#sending];
    const sent = sending.reduce((sum, upload) => sum + upload.sent, this.#stored.bytes);
    const held = sending.find((upload) => upload.why)?.why;
    const advice = held ? [sentence(held), " This is tried again by itself."] : "Keep this page open.";
    uploadPanel.hidden = false;
    const title = left ? `Storing ${count(left, "file")}…` : `${count(this.#stored.files, "file")} stored`;
    if (this.#title.textContent !== title) fill(this.#title, title);
    const { already } = this.#stored;
    const skipped = already > 0 && `${count(already, "identical file")} did not have to be sent. `;
    fill(this.#detail, skipped, left > 0 && [`${size(sent)} of ${size(this.#bytes)}. `, advice]);
    const cutOff = `${count(this.unsaved(), "file")} had not been stored when this page was reloaded.`;
    noteUnfinished("uploads", this.unsaved() > 0 ? `${cutOff} Add them all again: what is there is skipped.` : "");
    if (this.#bar.hidden !== !left || !this.#close.textContent) fill(this.#close, left ? "Stop" : "Close");
    Object.assign(this.#bar, { hidden: !left, max: this.#bytes || 1, value: sent });
    this.#onClashes.hidden = this.#clashing.length === 0;
    const failures = this.#failed.length + this.#unfit.length;
    this.#onFailures.hidden = failures === 0;
    this.#showAll.hidden = failures < 2;
    this.#retry.hidden = this.#failed.length === 0;
    const why = this.#unfit.length > 0 && failures > 1 ? "" : (this.#failed[0]?.why ?? this.#unfit[0]?.unfit);
    fill(
      this.#clashes,
      "Already in the folder: ",
      some(this.#clashing[0], this.#clashing.length),
      ". The contents differ.",
    );
    fill(this.#failures, "Not stored: ", some(this.#failed[0] ?? this.#unfit[0], failures), ". ", why && sentence(why));
  }
}

/** @type {Batch | undefined} */
let batch;

/** @type {(first: {path: Path} | undefined, all: number) => Child} */
function some(first, all) {
  return [named(nameOf(first?.path.key ?? "")), all > 1 && ` and ${count(all - 1, "other")}`];
}

/** Turns "a.jpg" into "a (2).jpg", and that into "a (3).jpg".
 * @type {(upload: Upload) => Upload} */
function renumbered(upload) {
  const ending = /(?: \((\d{1,3})\))?(\.[^./]*)?$/;
  const key = upload.path.key.replace(ending, (_, n = 1, extension = "") => ` (${Number(n) + 1})${extension}`);
  return { ...upload, over: undefined, path: { ...upload.path, key } };
}

/** How many files the member has added that are not stored. @type {() => number} */
export const unsaved = () => batch?.unsaved() ?? 0;

/** Ends once all the files have been listed, or the member has pressed Stop.
 * @type {(source: Source) => Promise<void>} */
export function upload(source) {
  if (!batch || batch.unsaved() === 0) batch = new Batch();
  return batch.addAll(source);
}

/** @type {(stored: (bucket: string, file: StoredFile) => void, signal: AbortSignal) => void} */
export function watchUploads(stored, signal) {
  watchers.add(stored);
  signal.addEventListener("abort", () => watchers.delete(stored));
}

// Notices stay above the panel.
new ResizeObserver(() => {
  document.body.style.setProperty("--uploads", `${uploadPanel.offsetHeight}px`);
}).observe(uploadPanel);

addEventListener("beforeunload", (event) => {
  if (unsaved() > 0 && !ended.aborted) event.preventDefault();
});
