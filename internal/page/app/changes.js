// What a member can do with files and folders that they have chosen.

import { carryOut, dialog, runJob } from "./dialogs.js";
import { field, h, named, notify, p } from "./dom.js";
import { ask, plan, send, store } from "./node.js";
import { go, refresh } from "./places.js";
import { isPhone } from "./session.js";
import { count, isShared, nameOf, parentOf, size } from "./words.js";

/** Fails, with the node's words, if a link cannot be followed just now. A browser would only say that it has failed.
 * @type {(link: string) => Promise<void>} */
export async function tryLink(link) {
  const response = await send(link);
  await response.body?.cancel();
}

/** @type {(path: Path) => Promise<void>} */
export async function download(path) {
  const href = await ask("files/link", { ...path, save: true });
  await tryLink(href);
  // A phone's browser has been told to trust the node's certificate only for the page. It cancels a download that does
  // not begin as a visit.
  h("a", isPhone() ? { href } : { href, download: "" }).click();
}

/** @type {(input: HTMLInputElement) => string} */
function typedName(input) {
  const name = input.value.trim();
  if (!name || name.includes("/")) throw new Error("a name cannot be empty, or have a slash in it");
  return name;
}

/** @type {(within: Path) => Promise<void>} */
export async function makeFolder({ bucket, key }) {
  const name = h("input", { required: true });
  const make = async () => store({ bucket, key: `${key}${typedName(name)}/` }, new Blob());
  const made = await dialog({ title: "New folder", body: field("Name", name), yes: "Make it" }, make);
  if (made) go({ screen: "files", bucket, key: made.key });
}

/** Draws the folder again even after a failure, as a part may have been done.
 * @type {(done: Changed | undefined, text: string) => void} */
function report(done, text) {
  refresh();
  if (done?.unshown) notify(`This has left alone ${count(done.unshown, "file")} that changed meanwhile.`, true);
  else if (done) notify(text);
}

/** @type {(folder: string) => Promise<boolean | undefined>} */
function agreesToJoin(folder) {
  const body = p("There is a folder ", named(nameOf(folder)), " already. None of its files would be lost.");
  return dialog({ title: "Join the two folders?", body, yes: "Join them" }, async () => true);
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
      const planned = await plan("files/change", request);
      if (planned.plan.joins && !(await agreesToJoin(request.to))) return undefined;
      begun = true;
      return carryOut("files/change", request, planned.digest, { meter, files: planned.plan.files }, signal);
    },
  );
  if (begun) report(done, "Renamed.");
}

/** @type {(bucket: string, items: Item[]) => Promise<void>} */
export async function remove(bucket, items) {
  const keys = items.map((item) => item.key);
  const what = keys.length === 1 ? named(nameOf(keys[0] ?? "")) : count(keys.length, "item");
  const who = isShared(bucket) ? "The bucket's owner" : "You";
  const describe = (/** @type {Tally} */ { files, bytes }) => ({
    title: ["Delete ", what, "?"],
    body: p(`That is ${count(files, "file")}, of ${size(bytes)}. ${who} can undo this for 30 days.`),
    yes: "Delete",
    grave: true,
    files,
  });
  await runJob("files/change", { bucket, keys }, describe, (done) => report(done, "Deleted."));
}
