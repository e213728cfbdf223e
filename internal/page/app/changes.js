// What a member can do with files and folders that they have chosen.

import { carryOut, dialog, runJob } from "./dialogs.js";
import { field, h, named, notify, p } from "./dom.js";
import { ask, plan, store, tryLink } from "./node.js";
import { go } from "./places.js";
import { isPhone } from "./session.js";
import { Twins } from "./twins.js";
import { count, isShared, nameOf, parentOf, size } from "./words.js";

/** Says "changed" once this tab has changed some files. */
export const fileNews = new EventTarget();

/** A folder comes as an archive, with all that it holds or only what is chosen.
 * @type {(path: Path, chosen?: string[]) => Promise<void>} */
export async function download(path, chosen) {
  const href = await ask("files/link", { ...path, chosen, save: true });
  await tryLink(href);
  // A phone's browser has been told to trust the node's certificate only for the page. It cancels a download that does
  // not begin as a visit.
  h("a", isPhone() ? { href } : { href, download: "" }).click();
  const isFolder = path.key === "" || path.key.endsWith("/");
  if (isFolder) notify("The archive is on its way. If it stands still, it is waiting for laptops that are asleep.");
}

/** @type {(keys: string[]) => Child} */
export const namesOf = (keys) => (keys.length === 1 ? named(nameOf(keys[0] ?? "")) : count(keys.length, "item"));

/** @type {(input: HTMLInputElement) => string} */
function typedName(input) {
  const name = input.value.trim();
  if (!name || name.includes("/")) throw new Error("a name cannot be empty, or have a slash in it");
  return name;
}

/** @type {(within: Path) => Promise<void>} */
export async function makeFolder({ bucket, key }) {
  const name = h("input", { required: true });
  const make = async () => {
    const path = { bucket, key: `${key}${typedName(name)}/` };
    await new Twins().refuse(path);
    return store(path, new Blob());
  };
  const made = await dialog({ title: "New folder", body: field("Name", name), yes: "Make it" }, make);
  if (made) go({ screen: "files", bucket, key: made.key });
}

/** Has the folder listed again even after a failure, as a part may have been done.
 * @type {(done: Changed | undefined, text: string) => void} */
export function report(done, text) {
  fileNews.dispatchEvent(new Event("changed"));
  if (done?.unshown) notify(`This has left alone ${count(done.unshown, "file")} that changed meanwhile.`, true);
  else if (done) notify(text);
}

/** @type {() => Promise<boolean | undefined>} */
function agreesToJoin() {
  const body = p("There is a folder of that name already. None of its files would be lost.");
  return dialog({ title: "Join the two folders?", body, yes: "Join them" }, async () => true);
}

/** Renames, moves or copies. It resolves to nothing if the member does not want two folders joined.
 * @param {Jobs["files/change"][0]} request
 * @param {{meter: HTMLElement, signal: AbortSignal, begins?: () => void}} how
 * @returns {Promise<Changed | undefined>} */
export async function applyChange(request, { meter, signal, begins }) {
  const planned = await plan("files/change", request);
  if (planned.plan.joins && !(await agreesToJoin())) return undefined;
  begins?.();
  return carryOut("files/change", request, planned.digest, { meter, files: planned.plan.files }, signal);
}

/** @type {(path: Path) => Promise<void>} */
export async function rename({ bucket, key }) {
  const name = h("input", { required: true, value: nameOf(key) });
  const dot = name.value.lastIndexOf(".");
  name.setSelectionRange(0, dot > 0 ? dot : name.value.length);
  const meter = h("div", "");
  let begun = false;
  const done = await dialog(
    { title: "Rename", body: [field("New name", name), meter], yes: "Rename" },
    async (signal) => {
      const request = { bucket, keys: [key], to: parentOf(key) + typedName(name) + (key.endsWith("/") ? "/" : "") };
      return applyChange(request, { meter, signal, begins: () => (begun = true) });
    },
  );
  if (begun) report(done, "Renamed.");
}

/** @type {(bucket: string, keys: string[]) => Promise<void>} */
export async function remove(bucket, keys) {
  const who = isShared(bucket) ? "The bucket's owner" : "You";
  const describe = (/** @type {Tally} */ { files, bytes }) => ({
    title: ["Delete ", namesOf(keys), "?"],
    body: p(`That is ${count(files, "file")}, of ${size(bytes)}. ${who} can undo this for 30 days.`),
    yes: "Delete",
    grave: true,
    files,
  });
  await runJob("files/change", { bucket, keys }, describe, (done) => report(done, "Deleted."));
}
