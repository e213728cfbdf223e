// The ways to choose files for an upload.

import { chooseFolder } from "./chooser.js";
import { attempt, button, h, messageOf, named, p } from "./dom.js";
import { icon } from "./icons.js";
import { ask } from "./node.js";
import { isPhone } from "./session.js";
import { upload } from "./uploads.js";

/** @typedef {import("./uploads.js").Chosen} Chosen */

/** @type {(into: Path) => Child} */
export const folderPicker = (into) => !isPhone() && button("Add a folder", () => addFolder(into), "wide-only");

/** A browser hides a folder's symbolic links and some of its names, so the node reads it. The upload goes on after this
 * has returned.
 * @type {(into: Path, dropped?: string) => Promise<void>} */
async function addFolder({ bucket, key }, dropped) {
  const start = dropped && (await ask("disk/find", dropped));
  const request = start
    ? ["Check that this is the ", named(dropped), " that you dropped."]
    : dropped && ["Where is ", named(dropped), "?"];
  const why = request && p(request, " A browser hides where a folder is, and some of what it holds.");
  const folder = await chooseFolder({ yes: "Add this folder", why, start }, (path) => ask("disk/list", path));
  if (folder) upload(filesIn(folder, { bucket, key: `${key}${folder.name}/` }));
}

/** Everything in a folder is either stored, or named with the reason why it is not.
 * @param {DiskFolder} folder @param {Path} into @returns {AsyncGenerator<Chosen>} */
async function* filesIn({ entries }, into) {
  if (entries.length === 0) yield { path: into, content: new Blob() };
  for (const entry of entries) {
    const path = { ...into, key: into.key + entry.name };
    if (entry.unfit) yield { path, unfit: entry.unfit };
    else if (!entry.is_folder) yield { path, content: entry };
    else {
      const inner = await ask("disk/subfolder", entry.path).catch(messageOf);
      if (typeof inner === "string") yield { path, unfit: inner };
      else yield* filesIn(inner, { ...path, key: `${path.key}/` });
    }
  }
}

/** A button that opens the system's choice of files.
 * @type {(into: Path) => Child} */
export function picker({ bucket, key }) {
  const input = h("input", { type: "file", multiple: true, hidden: true });
  input.onchange = () => {
    const files = Array.from(input.files ?? []);
    input.value = "";
    upload(files.map((file) => ({ path: { bucket, key: key + file.name }, content: file })));
  };
  return [button([icon("upload"), "Add files"], () => input.click(), "primary"), input];
}

/** What is dropped on a folder's row goes into that folder.
 * @type {(area: HTMLElement, folderAt: (target: EventTarget | null) => Path) => void} */
export function acceptDrops(area, folderAt) {
  const markOnly = (/** @type {Element | null} */ target) => {
    for (const marked of document.querySelectorAll(".dropping"))
      if (marked !== target) marked.classList.remove("dropping");
    target?.classList.add("dropping");
  };
  area.ondragover = ({ target, dataTransfer }) => {
    const row = target instanceof Element && target.closest(".item:has(.of-folder)");
    markOnly(dataTransfer?.types.includes("Files") ? row || area : null);
  };
  area.ondragleave = () => markOnly(null);
  area.ondrop = (event) => {
    markOnly(null);
    const into = folderAt(event.target);
    const items = Array.from(event.dataTransfer?.items ?? []).filter(({ kind }) => kind === "file");
    const dropped = items.map((item) => ({ entry: item.webkitGetAsEntry(), file: item.getAsFile() }));
    attempt(() => addDropped(dropped, into));
  };
}

/** @type {(dropped: {entry: FileSystemEntry | null, file: File | null}[], into: Path) => Promise<void>} */
async function addDropped(dropped, { bucket, key }) {
  /** @type {Chosen[]} */
  const chosen = [];
  const folders = [];
  for (const { entry, file } of dropped) {
    const name = file?.name ?? entry?.name ?? "";
    const path = { bucket, key: key + (name || "(no name)") };
    if (!name) chosen.push({ path, unfit: "its name is not in UTF-8. Rename it" });
    else if (entry?.isDirectory && !isPhone()) folders.push(name);
    else if (entry?.isDirectory) chosen.push({ path, unfit: "it is a folder. Open it, and add its files" });
    else chosen.push(file ? { path, content: file } : { path, unfit: "the browser cannot read it" });
  }
  if (chosen.length > 0) upload(chosen);
  for (const name of folders) await addFolder({ bucket, key }, name);
}
