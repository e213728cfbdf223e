// The ways to choose files for an upload.

import { attempt, button, h, notify } from "./dom.js";
import { icon } from "./icons.js";
import { upload } from "./uploads.js";

/** A browser gives the page no sign of these. */
const unseenLinks = "A browser passes over any symbolic links in a folder. Add what those lead to by itself.";

/** A browser's choosers of a folder each leave files out unseen: one those named like "Why?.pdf", and the other those
 * that it cannot read or name. Only a drop shows the page them all.
 * @type {() => HTMLElement} */
export function folderAdvice() {
  const advice = "Drag the folder from your file manager, and drop it on this page.";
  return button("Add a folder", () => notify(advice), "wide-only");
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
  if (unread.length) throw new Error(`${unread.length} of those could not be read or stored, such as ${unread[0]}`);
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
