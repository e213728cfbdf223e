// The screen of one folder: as a list, as pictures, or as a timeline of all the photos and films under it.

import { removeBucket } from "./buckets.js";
import { byMonth, matcherOf } from "./calendar.js";
import { download, fileNews, makeFolder, remove, rename } from "./changes.js";
import { Contents, maxItems } from "./contents.js";
import { attempt, button, choice, fill, h, hint, iconButton, named, p, problem } from "./dom.js";
import { Grid } from "./grid.js";
import { icon } from "./icons.js";
import { move, shareChosen } from "./moving.js";
import { ask, Refusal } from "./node.js";
import { acceptDrops, folderPicker, picker } from "./picking.js";
import { go, here, refresh, stayAt } from "./places.js";
import { prepare } from "./preparing.js";
import { Scrubber } from "./scrubber.js";
import { share } from "./sharing.js";
import { isPictured, learntOf, refusing, showThumbnail, tileNews } from "./tiles.js";
import { earlierVersions } from "./undo.js";
import { watchUploads } from "./uploads.js";
import { view } from "./viewer.js";
import { byName, count, isShared, nameOf, parentOf, shapeOf, size, titleOf, when } from "./words.js";

/** Dates and uploads can come many times a second, and each sorts the items again. */
const settleMilliseconds = 300;

/** @type {[View, import("./icons.js").Shape, string][]} */
const views = [
  ["timeline", "calendar", "Timeline"],
  ["tiles", "grid", "Pictures"],
  ["rows", "list", "List"],
];

/** Each has a label, and compares two files. Ties go by name.
 * @type {Record<string, [string, (a: Item, b: Item) => number]>} */
const orders = {
  name: ["By name", () => 0],
  date: ["Newest first", (a, b) => (b.time ?? 0) - (a.time ?? 0)],
  size: ["Largest first", (a, b) => (b.file?.size ?? 0) - (a.file?.size ?? 0)],
};

/** @type {(place: Place, signal: AbortSignal) => HTMLElement} */
export function folderScreen({ bucket = "", key = "", search = "", view }, signal) {
  return new Folder({ bucket, key }, search, view, signal).element;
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

/** An album opens as a timeline, unless the member prefers lists.
 * @type {(items: Item[], search: string) => View} */
function viewFor(items, search) {
  const pictured = items.filter(({ file }) => file && isPictured(file)).length;
  const preferred = sessionStorage.getItem("view");
  if (preferred === "rows") return preferred;
  const isAlbum = !search && pictured > 0.8 * items.length && items.every(({ file }) => file);
  if (isAlbum) return "timeline";
  return preferred === "tiles" || 2 * pictured > items.length ? "tiles" : "rows";
}

class Folder {
  #bar = h("div", "bar");
  #note = h("div", "stack");
  #count = h("p", "hint count");
  #views = h("div", { className: "views", role: "group", ariaLabel: "View" });
  #redrawing = 0;
  #mayWrite;
  #path;
  #search;
  #view;
  #grid;
  #contents;
  #tools;

  /** @param {Path} path @param {string} search @param {View | undefined} view @param {AbortSignal} signal */
  constructor(path, search, view, signal) {
    this.#path = path;
    this.#search = search;
    this.#view = view;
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
    this.element = this.#frame();
    this.#mayWrite = this.#findRights(signal);
    /** @type {import("./contents.js").Watcher} */
    const watcher = {
      changed: () => signal.aborted || this.#drawSoon(),
      bucketChanged: () => (this.#mayWrite = this.#findRights(signal)),
      shutOut: refresh,
    };
    this.#contents = new Contents({ ...path, search, timeline: view === "timeline" }, watcher, signal);
    this.#follow(signal);
  }

  /** @returns {HTMLElement} */
  #frame() {
    const path = this.#path;
    const sharing = !isShared(path.bucket) && !path.key && button([icon("people"), "Share"], () => share(path.bucket));
    const adding = h("div", "tools changes", folderPicker(path), picker(path));
    const top = h("header", "heading", trail(path), h("div", "tools", sharing, adding));
    const outage = h(
      "p",
      "hint outage",
      "Some pictures are on laptops that do not answer. They will come by themselves.",
    );
    const scrubber = this.#view === "timeline" && new Scrubber(this.#grid).element;
    const body = h("div", "body", this.#grid.element, scrubber);
    const element = h("div", "screen folder", top, this.#bar, this.#note, outage, body, this.#count);
    acceptDrops(element, (target) => {
      const item = this.#grid.itemAt(target);
      return item && !item.file ? { bucket: path.bucket, key: item.key } : path;
    });
    return element;
  }

  /** @param {AbortSignal} signal @returns {void} */
  #follow(signal) {
    const list = () => this.#contents.list().catch((error) => signal.aborted || this.#failed(error));
    fill(this.#note, h("p", "loading", this.#search ? "Searching…" : "Loading…"));
    list().then(() => this.#contents.follow());
    watchUploads((bucket, file) => bucket === this.#path.bucket && this.#contents.add(file), signal);
    const changed = () => {
      this.#grid.select([]);
      list();
    };
    fileNews.addEventListener("changed", changed, { signal });
    if (this.#view === "timeline") tileNews.addEventListener("learnt", () => this.#drawSoon(), { signal });
    signal.addEventListener("abort", () => clearTimeout(this.#redrawing));
  }

  /** Offers a guest only what they may do.
   * @param {AbortSignal} signal @returns {Promise<boolean>} */
  async #findRights(signal) {
    const { bucket } = this.#path;
    if (!isShared(bucket)) return true;
    const all = await ask("files/buckets", {}, signal).catch(() => []); // the listing tells of an outage
    const rights = all.find(({ name }) => name === bucket)?.rights;
    if (rights) this.element.classList.toggle("read-only", rights !== "write");
    if (rights === "write") refusing.delete(bucket);
    else if (rights) refusing.add(bucket);
    return rights === "write";
  }

  /** @param {unknown} error @returns {void} */
  #failed(error) {
    const { bucket } = this.#path;
    const unshared = isShared(bucket) && error instanceof Refusal && error.status === 403;
    const remedy = unshared ? button("Remove this bucket", () => removeBucket(bucket)) : button("Try again", refresh);
    clearTimeout(this.#redrawing);
    this.#redrawing = 0;
    fill(this.#note, problem(error), unshared && hint("Its owner may have stopped sharing it with you."), p(remedy));
    fill(this.#count, this.#grid.items.length > 0 && "This list is not complete.");
  }

  /** @returns {void} */
  #drawSoon() {
    if (this.#grid.items.length === 0) this.#draw();
    else this.#redrawing ||= setTimeout(() => this.#draw(), settleMilliseconds);
  }

  /** @returns {void} */
  #draw() {
    clearTimeout(this.#redrawing);
    this.#redrawing = 0;
    const all = [...this.#contents.items.values()];
    if (!this.#view && all.length > 0) {
      this.#view = viewFor(all, this.#search);
      const isFirstLook = this.element.querySelector(".empty") === null; // and not the first upload
      if (this.#view === "timeline" && isFirstLook) return this.#switchTo("timeline");
      if (this.#view === "timeline") this.#view = "tiles";
    }
    const isTimeline = this.#view === "timeline";
    const items = this.#sorted(isTimeline && this.#search ? all.filter(this.#matcher()) : all);
    this.#grid.show(items, this.#view ?? "rows", isTimeline ? byMonth(items) : undefined);
    this.#drawViews();
    if (items.length > 0 || this.#contents.listed) fill(this.#note, items.length === 0 && this.#nothing());
    fill(this.#count, items.length > 0 && this.#tally(items));
    const files = items.flatMap(({ file }) => file ?? []);
    if (isTimeline) this.#mayWrite.then((may) => void (may && prepare(this.#path.bucket, files)));
  }

  /** @returns {(item: Item) => boolean} */
  #matcher() {
    const matches = matcherOf(this.#search, this.#path.key);
    return (item) => matches(this.#dated(item));
  }

  /** @param {Item} item @returns {Item} */
  #dated(item) {
    const { file } = item;
    const taken = this.#view === "timeline" && file && (file.taken ?? learntOf(this.#path.bucket, file)?.taken);
    item.time = Date.parse(taken || file?.modified || "") || 0;
    return item;
  }

  /** Folders come first.
   * @param {Item[]} items @returns {Item[]} */
  #sorted(items) {
    const order = this.#view === "timeline" ? "date" : (sessionStorage.getItem("order") ?? "");
    const compare = orders[order]?.[1] ?? (() => 0);
    if (order === "date") for (const item of items) this.#dated(item);
    return items.sort((a, b) => Number(!b.file) - Number(!a.file) || compare(a, b) || byName(a.key, b.key));
  }

  /** @param {Item[]} items @returns {Child} */
  #tally(items) {
    const { cut, listed, others } = this.#contents;
    if (cut) return `These are the first ${count(maxItems, "item")}. Search, or open a folder, to find the others.`;
    if (this.#view !== "timeline") return [count(items.length, "item"), !listed && " so far…"];
    const films = items.filter(({ file }) => file && shapeOf(file) === "film").length;
    const kinds = [items.length > films && count(items.length - films, "photo"), films > 0 && count(films, "film")];
    const rest =
      others > 0 && !this.#search && button(count(others, "other file"), () => this.#switchTo("rows"), "link");
    return [kinds.filter(Boolean).join(" and "), rest && [" · ", rest]];
  }

  /** @returns {HTMLElement} */
  #nothing() {
    const isTimeline = this.#view === "timeline";
    const card = (/** @type {string} */ title, /** @type {Child} */ advice) =>
      h("div", "card empty", h("h2", "", title), advice);
    if (this.#search && isTimeline) return card("Nothing here has that date or name", hint("Try June 2019, or 2019."));
    if (this.#search) return card("Nothing here has that in its name", null);
    if (isTimeline && this.#contents.others > 0) return card("There are no photos or films here", null);
    const { bucket, key } = this.#path;
    const removal = !key && !isShared(bucket) && button("Remove this bucket", () => removeBucket(bucket), "link");
    const advice = h("p", "hint changes", "Drop files or folders here, or choose Add files.");
    return h("div", "card empty", icon("upload"), h("h2", "", "Nothing is here yet"), advice, removal);
  }

  /** @param {Item} item @param {AbortSignal} gone @returns {Child} */
  #drawItem({ key, file }, gone) {
    const picture = h("div", file ? "picture" : "picture of-folder", icon(file ? shapeOf(file) : "folder"));
    if (file) showThumbnail(picture, this.#path.bucket, file, gone);
    const name = this.#search && this.#view !== "timeline" ? key.slice(this.#path.key.length) : nameOf(key);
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
    const files = this.#grid.items.flatMap(({ file }) => file ?? []);
    view(bucket, files, files.indexOf(item.file));
  }

  /** @param {string} key @returns {void} */
  #press(key) {
    const keys = this.#grid.chosen().map((item) => item.key);
    const { bucket } = this.#path;
    if (!keys[0] || this.element.classList.contains("read-only")) return;
    if (key === "Delete") attempt(() => remove(bucket, keys));
    if (key === "F2" && keys.length === 1) attempt(() => rename({ bucket, key: keys[0] ?? "" }));
  }

  /** A timeline has other items than the two other views.
   * @param {View} view @returns {void} */
  #switchTo(view) {
    const listsAgain = view === "timeline" || here().view === "timeline";
    this.#view = view;
    stayAt({ ...here(), view });
    if (listsAgain) refresh();
    else this.#draw();
  }

  /** @returns {void} */
  #drawViews() {
    for (const choice of this.#views.querySelectorAll("button"))
      choice.ariaPressed = String(choice.value === this.#view);
  }

  /** @returns {Child} */
  #makeTools() {
    const isTimeline = this.#view === "timeline";
    const placeholder = isTimeline ? "Date or name" : "Search";
    const words = h("input", { type: "search", placeholder, ariaLabel: "Search this folder", value: this.#search });
    const search = (/** @type {string} */ search) =>
      go({ screen: "files", ...this.#path, search, view: isTimeline ? "timeline" : undefined });
    const searching = h("form", { role: "search" }, words);
    searching.onsubmit = (event) => {
      event.preventDefault();
      search(words.value.trim());
    };
    for (const [view, shape, label] of views) {
      const choose = () => {
        sessionStorage.setItem("view", view);
        this.#switchTo(view);
      };
      const text = h("span", "wide-only", label);
      this.#views.append(
        Object.assign(button([icon(shape), text], choose), { ariaLabel: label, title: label, value: view }),
      );
    }
    this.#drawViews();
    const newFolder = iconButton("newFolder", "New folder", () => makeFolder(this.#path));
    newFolder.classList.add("changes");
    return [
      searching,
      this.#search ? button("Show all", () => search(""), "link") : !isTimeline && newFolder,
      !isTimeline && this.#makeSorter(),
      this.#views,
    ];
  }

  /** @returns {HTMLElement} */
  #makeSorter() {
    const order = choice(Object.entries(orders).map(([name, [label]]) => [name, label]));
    Object.assign(order, { value: sessionStorage.getItem("order") ?? "name", ariaLabel: "Order", title: "Order" });
    order.onchange = () => {
      sessionStorage.setItem("order", order.value);
      this.#grid.element.scrollTop = 0;
      this.#draw();
    };
    return h("div", "sorter", icon("sort"), order);
  }

  /** @returns {void} */
  #drawBar() {
    const items = [...this.#grid.selection];
    this.#bar.classList.toggle("chosen", items.length > 0);
    if (!items[0]) {
      if (!this.#bar.contains(this.#views)) fill(this.#bar, this.#tools);
      return;
    }
    const { bucket } = this.#path;
    const keys = items.map(({ key }) => key);
    const one = items.length === 1 && { bucket, key: items[0].key };
    const actions = [
      button("Download", () => (one ? download(one) : download(this.#path, keys))),
      button("Share", () => shareChosen(bucket, keys)),
      button("Move", () => move(this.#path, keys), "changes"),
      one && button("Rename", () => rename(one), "changes"),
      one && items[0].file && !isShared(bucket) && button("Versions", () => earlierVersions(one)),
      button("Delete", () => remove(bucket, keys), "changes"),
    ];
    const clear = iconButton("close", "Select nothing", () => this.#grid.select([]));
    const all = items.length < this.#grid.items.length && button("Select all", () => this.#grid.selectAll(), "link");
    fill(this.#bar, clear, p(`${items.length.toLocaleString()} selected`, all), h("div", "tools", actions));
  }
}
