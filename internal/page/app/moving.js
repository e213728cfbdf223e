// Moves what the member has chosen to another folder, or copies it to an album that can be shared.

import { bucketName } from "./buckets.js";
import { applyChange, namesOf, report } from "./changes.js";
import { dialog } from "./dialogs.js";
import { button, choice, field, fill, h, hint, named } from "./dom.js";
import { icon } from "./icons.js";
import { ask } from "./node.js";
import { go } from "./places.js";
import { share } from "./sharing.js";
import { byName, count, isKeyroutes, isShared, nameOf, parentOf, titleOf } from "./words.js";

/** How many pages of a folder are searched for its subfolders. The member can type the name of any other. */
const maxPages = 20;

/** @type {(path: Path) => Promise<string[]>} */
async function subfolders(path) {
  const folders = [];
  /** @type {string | undefined} */
  let after;
  for (let pages = 0; pages === 0 || (after && pages < maxPages); pages++) {
    const page = await ask("files/list", { ...path, after });
    folders.push(...page.folders);
    after = page.next;
  }
  return folders.sort(byName);
}

/** @type {(from: Path, keys: string[]) => Promise<void>} */
export async function move({ bucket, key: start }, keys) {
  let folder = start;
  const where = h("strong", "");
  const inside = h("div", "card chooser");
  const browse = async (/** @type {string} */ key) => {
    const folders = (await subfolders({ bucket, key })).filter((inner) => !keys.includes(inner));
    const step = (/** @type {string} */ inner) => button([icon("folder"), named(nameOf(inner))], () => browse(inner));
    const up = key !== "" && button([icon("back"), "The folder above"], () => browse(parentOf(key)));
    folder = key;
    fill(where, "To ", named(key ? nameOf(key) : titleOf(bucket)));
    fill(inside, up, folders.map(step), folders.length === 0 && hint("There is no folder in it."));
  };
  await browse(start);
  const fresh = h("input", { pattern: "[^\\/]*", title: "A name has no slash" });
  const meter = h("div", "");
  const body = [where, inside, field("Or to a new folder in it", fresh), meter];
  let begun = false;
  const done = await dialog({ title: ["Move ", namesOf(keys)], body, yes: "Move here" }, (signal) => {
    const name = fresh.value.trim();
    const into = { bucket, key: name ? `${folder}${name}/` : folder };
    return applyChange({ bucket, keys, into }, { meter, signal, begins: () => (begun = true) });
  });
  if (begun) report(done, "Moved.");
}

/** Guests get whole buckets, so a part of one is shared as a copy.
 * @type {(bucket: string, keys: string[]) => Promise<void>} */
export async function shareChosen(bucket, keys) {
  const isOpen = (/** @type {Bucket} */ { name, shared, rights }) =>
    name !== bucket && !isKeyroutes(name) && (!shared || rights === "write");
  const albums = (await ask("files/buckets", {})).filter(isOpen);
  const label = (/** @type {Bucket} */ { name, owner }) => (owner ? `${titleOf(name)}, from ${owner}` : name);
  const album = choice([["", "A new album"], ...albums.map((one) => [one.name, label(one)])]);
  const name = h("input", { required: true, placeholder: "summer-party", autocapitalize: "none" });
  const naming = field("Its name", name, "At least three of the letters a to z, or digits.");
  album.onchange = () => {
    naming.hidden = name.disabled = album.value !== "";
  };
  const meter = h("div", "");
  const why = hint("An album is a bucket of its own, with copies. Its guests see nothing else. The copies take space.");
  const body = [why, field("Copy to", album), naming, meter];
  let [made, to] = ["", ""];
  const done = await dialog({ title: ["Share ", namesOf(keys)], body, yes: "Copy" }, async (signal) => {
    to = album.value || bucketName(name.value);
    if (!album.value && made !== to) {
      await ask("files/buckets/make", { bucket: to });
      made = to; // so that a second try goes on with it
    }
    return applyChange({ bucket, keys, into: { bucket: to, key: "" } }, { meter, signal });
  });
  if (!done) return;
  go({ screen: "files", bucket: to });
  report(done, `Copied ${count(done.files, "file")}.`);
  if (made === to && !isShared(to)) await share(to);
}
