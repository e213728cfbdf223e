// The ways to choose files for an upload.

import { attempt, button, h } from "./dom.js";
import { icon } from "./icons.js";
import { upload } from "./uploads.js";

/** A button that opens the system's choice of files, or of a folder.
 * @type {(into: Path, folder: boolean) => Child} */
export function picker({ bucket, key }, folder) {
  const input = h("input", { type: "file", multiple: true, hidden: true, webkitdirectory: folder });
  input.onchange = () => {
    for (const file of input.files ?? []) upload({ bucket, key: key + (file.webkitRelativePath || file.name) }, file);
    input.value = "";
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
    attempt(() => uploadAll(entries, into));
  };
}

/** One file that cannot be read does not keep the others from being stored.
 * @type {(entries: FileSystemEntry[], into: Path) => Promise<void>} */
async function uploadAll(entries, { bucket, key }) {
  const unread = [];
  for (const entry of entries) {
    const path = { bucket, key: key + entry.fullPath.slice(1) };
    try {
      if (entry.isFile) {
        upload(path, await fileOf(/** @type {FileSystemFileEntry} */ (entry)));
        continue;
      }
      const inside = await entriesOf(/** @type {FileSystemDirectoryEntry} */ (entry));
      if (inside.length === 0) upload({ bucket, key: `${path.key}/` }, new Blob());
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
