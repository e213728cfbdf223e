// The ways to choose files for an upload.

import { attempt, button, h, notify } from "./dom.js";
import { icon } from "./icons.js";
import { upload } from "./uploads.js";
import { count } from "./words.js";

/** A browser gives the page no sign of these. */
const unseenLinks = "A browser passes over any symbolic links in a folder. Add what those lead to by itself.";
/** Nor does the older of its choosers of these. */
const unseenNames = "It may leave out links, and names that are not in UTF-8, so compare that with your folder.";

/** A button that opens the system's choice of files, or of a folder.
 * @type {(into: Path, folder: boolean) => Child} */
export function picker({ bucket, key }, folder) {
  if (folder && window.showDirectoryPicker)
    return button("Add a folder", () => addFolder({ bucket, key }), "wide-only");
  const input = h("input", { type: "file", multiple: true, hidden: true, webkitdirectory: folder });
  input.onchange = () => {
    const files = Array.from(input.files ?? []);
    input.value = "";
    upload(
      files.map((file) => ({ path: { bucket, key: key + (file.webkitRelativePath || file.name) }, content: file })),
    );
    if (folder) notify(`The browser has found ${count(files.length, "file")}. ${unseenNames}`);
  };
  const label = folder ? "Add a folder" : [icon("upload"), "Add files"];
  return [button(label, () => input.click(), folder ? "wide-only" : "primary"), input];
}

/** @type {(area: HTMLElement, into: Path) => void} */
export function acceptDrops(area, into) {
  area.ondragover = (event) => {
    area.classList.toggle("dropping", event.dataTransfer?.types.includes("Files") ?? false);
  };
  area.ondragleave = () => area.classList.remove("dropping");
  area.ondrop = (event) => {
    area.classList.remove("dropping");
    const entries = Array.from(event.dataTransfer?.items ?? []).flatMap((item) => item.webkitGetAsEntry() ?? []);
    if (entries.some((entry) => entry.isDirectory)) notify(unseenLinks);
    attempt(() => upload(filesIn(entries, into)));
  };
}

/** One file that cannot be read does not keep the others from being stored.
 * @param {FileSystemEntry[]} entries @param {Path} into
 * @returns {AsyncGenerator<import("./uploads.js").Chosen>} */
async function* filesIn(entries, { bucket, key }) {
  const unread = [];
  for (const entry of entries) {
    // The browser gives such an entry the path of the folder around it, which would then be listed for ever.
    if (!entry.name) {
      unread.push(`one in ${entry.fullPath.slice(1) || "the drop"} whose name is not in UTF-8`);
      continue;
    }
    const path = { bucket, key: key + entry.fullPath.slice(1) };
    try {
      if (entry.isFile) {
        yield { path, content: await fileOf(/** @type {FileSystemFileEntry} */ (entry)) };
        continue;
      }
      const inside = await entriesOf(/** @type {FileSystemDirectoryEntry} */ (entry));
      if (inside.length === 0) yield { path: { bucket, key: `${path.key}/` }, content: new Blob() };
      for (const next of inside) entries.push(next);
    } catch {
      unread.push(entry.fullPath.slice(1));
    }
  }
  failIfAny(unread);
}

/** @type {(unread: string[]) => void} */
function failIfAny(unread) {
  if (unread.length) throw new Error(`${unread.length} of those could not be read or stored, such as ${unread[0]}`);
}

/** Unlike a list of files, a handle on a folder shows the entries that the browser cannot name.
 * @type {(into: Path) => Promise<void>} */
async function addFolder(into) {
  const folder = await window.showDirectoryPicker?.().catch(() => undefined);
  notify(folder ? unseenLinks : "No folder was chosen. If the browser refuses one, drop it here instead.");
  if (folder) await upload(filesUnder(folder, into));
}

/** @param {FileSystemDirectoryHandle} top @param {Path} into
 * @returns {AsyncGenerator<import("./uploads.js").Chosen>} */
async function* filesUnder(top, { bucket, key }) {
  const unread = [];
  /** @type {[FileSystemHandle, string][]} */
  const handles = [[top, ""]];
  for (const [handle, above] of handles) {
    const name = above + handle.name;
    try {
      if (!handle.name) unread.push(`one in ${above || "your choice"} whose name is not in UTF-8`);
      else if (handle instanceof FileSystemFileHandle)
        yield { path: { bucket, key: key + name }, content: await handle.getFile() };
      else if (handle instanceof FileSystemDirectoryHandle) {
        const before = handles.length;
        for await (const inside of handle.values()) handles.push([inside, `${name}/`]);
        if (handles.length === before) yield { path: { bucket, key: `${key}${name}/` }, content: new Blob() };
      }
    } catch {
      unread.push(name);
    }
  }
  failIfAny(unread);
}

/** @type {(entry: FileSystemFileEntry) => Promise<File>} */
const fileOf = (entry) => new Promise((resolve, reject) => entry.file(resolve, reject));

/** @type {(folder: FileSystemDirectoryEntry) => Promise<FileSystemEntry[]>} */
async function entriesOf(folder) {
  const reader = folder.createReader();
  const entries = [];
  for (;;) {
    /** @type {FileSystemEntry[]} */
    const some = await new Promise((resolve, reject) => reader.readEntries(resolve, reject));
    if (some.length === 0) return entries;
    entries.push(...some);
  }
}
