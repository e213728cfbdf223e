// The screen of one folder, or of a search in it.

import { removeBucket } from "./buckets.js";
import { download, makeFolder, remove, rename } from "./changes.js";
import { attempt, button, fill, h, hint, iconButton, named, p, problem } from "./dom.js";
import { Grid } from "./grid.js";
import { icon } from "./icons.js";
import { ask, Refusal } from "./node.js";
import { acceptDrops, folderPicker, picker } from "./picking.js";
import { go, pause, refresh } from "./places.js";
import { share } from "./sharing.js";
import { showThumbnail } from "./thumbnails.js";
import { earlierVersions } from "./undo.js";
import { watchUploads } from "./uploads.js";
import { shapeOf, view } from "./viewer.js";
import { count, isShared, nameOf, parentOf, size, titleOf, when } from "./words.js";

/** No browser scrolls much further than this many rows. */
const maxItems = 200_000;
/** How often a guest's page asks whether their access has ended. */
const accessSeconds = 10;

/** @type {(place: Place, signal: AbortSignal) => HTMLElement} */
export function folderScreen({ bucket = "", key = "", search = "" }, signal) {
  return new Folder({ bucket, key }, search, signal).element;
}

/** @type {(path: Path) => HTMLElement} */
function trail({ bucket, key }) {
  const title = (/** @type {string} */ key) => named(key ? nameOf(key) : titleOf(bucket));
  const steps = [];
  for (let rest = key; rest; rest = parentOf(rest)) {
    const above = parentOf(rest);
    steps.unshift(button(title(above), () => go({ screen: "files", bucket, key: above }), "link"));
  }
  steps.unshift(button("Files", () => go({ screen: "files" }), "link"));
  const way = steps.map((step) => [step, icon("forward")]);
  return h("div", "trail", h("nav", { ariaLabel: "Folders above this one" }, way), h("h1", "", title(key)));
}

class Folder {
  /** @type {Item[]} */
  #folders = [];
  /** @type {Item[]} */
  #files = [];
  /** @type {Map<string, Item>} */
  #byKey = new Map();
  #bar = h("div", "bar");
  #note = h("div", "stack");
  #count = h("p", "hint count");
  #listed = false;
  #path;
  #search;
  #grid;
  #tools;

  /** @param {Path} path @param {string} search @param {AbortSignal} signal */
  constructor(path, search, signal) {
    this.#path = path;
    this.#search = search;
    /** @type {import("./grid.js").Owner} */
    const owner = {
      draw: (item, gone) => this.#drawItem(item, gone),
      open: (item) => this.#open(item),
      selected: () => this.#drawBar(),
    };
    this.#grid = new Grid(owner, signal);
    this.#grid.element.autofocus = true;
    this.#grid.element.addEventListener("keydown", (event) => this.#press(event.key));
    this.#tools = this.#makeTools();
    this.#drawBar();
    const sharing = !isShared(path.bucket) && !path.key && button([icon("people"), "Share"], () => share(path.bucket));
    const top = h(
      "header",
      "heading",
      trail(path),
      h("div", "tools", sharing, h("div", "tools changes", folderPicker(path), picker(path))),
    );
    this.element = h("div", "screen folder", top, this.#bar, this.#note, this.#grid.element, this.#count);
    acceptDrops(this.element, path);
    watchUploads((bucket, file) => this.#stored(bucket, file), signal);
    this.#list(signal).catch((error) => this.#failed(error));
    if (isShared(path.bucket)) this.#followRights(signal);
  }

  /** Offers a guest only what they may do, and shows them nothing once their access has ended.
   * @param {AbortSignal} signal @returns {Promise<void>} */
  async #followRights(signal) {
    const { bucket } = this.#path;
    const all = await ask("files/buckets", {}, signal).catch(() => []); // the listing tells of an outage
    this.element.classList.toggle(
      "read-only",
      all.some(({ name, rights }) => name === bucket && rights && rights !== "write"),
    );
    for (await pause(accessSeconds, signal); !signal.aborted; await pause(accessSeconds, signal)) {
      const answer = document.hidden || (await ask("access", { bucket }, signal).catch((error) => error));
      if (!(answer instanceof Refusal && [403, 404].includes(answer.status))) continue;
      if (this.#byKey.size > 0) refresh();
      return;
    }
  }

  /** @param {AbortSignal} signal @returns {Promise<void>} */
  async #list(signal) {
    fill(this.#note, h("p", "loading", this.#search ? "Searching…" : "Loading…"));
    /** @type {string | undefined} */
    let after;
    while (!this.#listed && this.#byKey.size < maxItems) {
      const page = await ask("files/list", { ...this.#path, after, search: this.#search }, signal);
      after = page.next;
      this.#listed = !after;
      this.#add([...page.folders.map((key) => ({ key })), ...page.files.map((file) => ({ key: file.key, file }))]);
    }
    if (!this.#listed) fill(this.#count, `These are the first ${count(maxItems, "item")}. Search to find the others.`);
  }

  /** @param {unknown} error @returns {void} */
  #failed(error) {
    const { bucket } = this.#path;
    const unshared = isShared(bucket) && error instanceof Refusal && error.status === 403;
    const remedy = unshared ? button("Remove this bucket", () => removeBucket(bucket)) : button("Try again", refresh);
    fill(this.#note, problem(error), unshared && hint("Its owner may have stopped sharing it with you."), p(remedy));
    fill(this.#count, this.#byKey.size > 0 && "This list is not complete.");
  }

  /** @param {Item[]} items @returns {void} */
  #add(items) {
    const wasEmpty = this.#byKey.size === 0;
    for (const item of items) {
      const list = item.file ? this.#files : this.#folders;
      const known = this.#byKey.get(item.key);
      if (known && known.file?.etag === item.file?.etag) continue;
      list[known ? list.indexOf(known) : list.length] = item;
      this.#byKey.set(item.key, item);
    }
    if (wasEmpty) this.#chooseView(items);
    this.#grid.items = this.#folders.concat(this.#files);
    this.#grid.draw();
    if (this.#byKey.size > 0) {
      fill(this.#note);
      fill(this.#count, count(this.#byKey.size, "item"), !this.#listed && " so far…");
    } else if (this.#listed) {
      fill(this.#note, this.#nothing());
    }
  }

  /** Photos get tiles, unless the member has chosen.
   * @param {Item[]} items @returns {void} */
  #chooseView(items) {
    const photos = items.filter((item) => item.file?.media?.startsWith("image/"));
    const chosen = sessionStorage.getItem("view");
    this.#grid.tiles = chosen ? chosen === "tiles" : 2 * photos.length > items.length;
  }

  /** @param {string} bucket @param {StoredFile} file @returns {void} */
  #stored(bucket, file) {
    if (bucket !== this.#path.bucket || !file.key.startsWith(this.#path.key) || this.#search) return;
    const slash = file.key.indexOf("/", this.#path.key.length);
    this.#add([slash < 0 ? { key: file.key, file } : { key: file.key.slice(0, slash + 1) }]);
  }

  /** @returns {HTMLElement} */
  #nothing() {
    if (this.#search) return h("div", "card empty", h("h2", "", "Nothing here has that in its name"));
    const { bucket, key } = this.#path;
    const removal = !key && !isShared(bucket) && button("Remove this bucket", () => removeBucket(bucket), "link");
    const advice = h("p", "hint changes", "Drop files or folders here, or choose Add files.");
    return h("div", "card empty", icon("upload"), h("h2", "", "Nothing is here yet"), advice, removal);
  }

  /** @param {Item} item @param {AbortSignal} gone @returns {Child} */
  #drawItem({ key, file }, gone) {
    const picture = h("div", file ? "picture" : "picture of-folder", icon(file ? shapeOf(file) : "folder"));
    if (file) showThumbnail(picture, this.#path.bucket, file, gone);
    const name = this.#search ? key.slice(this.#path.key.length) : nameOf(key);
    const facts = file && [h("span", "size", size(file.size)), h("span", "date", when(file.modified))];
    const tick = h("span", { className: "tick", title: "Select" }, icon("check"));
    return [tick, picture, Object.assign(named(name), { title: name }), facts];
  }

  /** @param {Item} item @returns {void} */
  #open(item) {
    const { bucket } = this.#path;
    if (!item.file) {
      go({ screen: "files", bucket, key: item.key });
      return;
    }
    const files = this.#files.flatMap(({ file }) => file ?? []);
    view(bucket, files, files.indexOf(item.file));
  }

  /** @param {string} key @returns {void} */
  #press(key) {
    const [first, ...others] = this.#grid.chosen();
    if (!first || this.element.classList.contains("read-only")) return;
    if (key === "Delete") attempt(() => remove(this.#path.bucket, [first, ...others]));
    if (key === "F2" && others.length === 0) attempt(() => rename({ bucket: this.#path.bucket, key: first.key }));
  }

  /** @returns {Child} */
  #makeTools() {
    const label = "Search this folder";
    const words = h("input", { type: "search", placeholder: "Search", ariaLabel: label, value: this.#search });
    const searching = h("form", { role: "search" }, words);
    searching.onsubmit = (event) => {
      event.preventDefault();
      go({ screen: "files", ...this.#path, search: words.value.trim() });
    };
    const otherView = () => {
      this.#grid.tiles = !this.#grid.tiles;
      sessionStorage.setItem("view", this.#grid.tiles ? "tiles" : "rows");
      this.#grid.draw();
    };
    return [
      searching,
      this.#search
        ? button("Show all", () => go({ screen: "files", ...this.#path }))
        : button("New folder", () => makeFolder(this.#path), "changes"),
      iconButton("grid", "Switch between list and pictures", otherView),
    ];
  }

  /** @returns {void} */
  #drawBar() {
    const items = [...this.#grid.selection];
    this.#bar.classList.toggle("chosen", items.length > 0);
    if (!items[0]) {
      fill(this.#bar, this.#tools);
      return;
    }
    const path = { bucket: this.#path.bucket, key: items[0].key };
    const forOne = items.length === 1 && [
      button("Download", () => download(path)),
      button("Rename", () => rename(path), "changes"),
      items[0].file && !isShared(path.bucket) && button("Versions", () => earlierVersions(path)),
    ];
    const deletion = button("Delete", () => remove(path.bucket, items), "changes");
    const clear = iconButton("close", "Select nothing", () => this.#grid.select([]));
    fill(this.#bar, clear, p(`${items.length.toLocaleString()} selected`), h("div", "tools", forOne, deletion));
  }
}
