// The first screen: the member's buckets, and those that others offer.

import { dialog } from "./dialogs.js";
import { button, field, h, heading, hint, later, named, notify, p, section } from "./dom.js";
import { groupsShelf } from "./groups.js";
import { icon } from "./icons.js";
import { ask } from "./node.js";
import { go } from "./places.js";
import { isPhone, ownGroup } from "./session.js";
import { offers, rightsOf } from "./sharing.js";
import { usualFolders } from "./usual.js";
import { backupBucket, isKeyroutes, isShared, titleOf } from "./words.js";

/** @type {(signal: AbortSignal) => HTMLElement} */
export function bucketsScreen(signal) {
  const load = async () => {
    const [all, { groups }] = await Promise.all([ask("files/buckets", {}, signal), ask("groups", {}, signal)]);
    const buckets = all.filter((bucket) => !isKeyroutes(bucket.name));
    const own = buckets.filter((bucket) => !bucket.shared);
    const shared = buckets.filter((bucket) => bucket.shared);
    const hasBackups = !isPhone() && all.some(({ name }) => name === backupBucket);
    const toBackups = button("Your backed-up folders are under Backup", () => go({ screen: "backup" }), "link");
    return [
      hasBackups && p(toBackups),
      all.length === 0 && !isPhone() && !ownGroup && usualFolders(signal),
      own.length ? shelf(own) : nothingYet(),
      shared.length > 0 && section("Shared with you", shelf(shared)),
      !ownGroup && groupsShelf(groups),
    ];
  };
  const make = button([icon("plus"), "New bucket"], makeBucket, "primary");
  return h("div", "screen", heading("Files", make), !ownGroup && offers(signal), later(load));
}

/** @type {(buckets: Bucket[]) => HTMLElement} */
function shelf(buckets) {
  const open = (/** @type {Bucket} */ { name, shared, owner, owner_gone, rights }) => {
    const may = rights === "none" ? "Your access has ended" : `You may ${rightsOf({ write: rights === "write" })}`;
    const whose =
      shared &&
      h(
        "span",
        "hint",
        owner ? ["From ", named(owner), owner_gone && ", who is no longer a member", `. ${may}.`] : name,
      );
    const label = h("span", "", named(titleOf(name)), whose);
    return button([icon("bucket"), label], () => go({ screen: "files", bucket: name }), "bucket");
  };
  return h("div", "shelf", buckets.map(open));
}

/** @type {() => HTMLElement} */
function nothingYet() {
  const what = ownGroup
    ? "The group's files go in buckets, such as one for scores and one for photos. Only its managers see each, until one of them shares it."
    : "Your files go in buckets, such as one for photos and one for papers. Each is private until you share it.";
  return h("div", "card empty", icon("bucket"), h("h2", "", "Make your first bucket"), hint(what));
}

/** The nearest name that a bucket may have.
 * @type {(typed: string) => string} */
export function bucketName(typed) {
  const unaccented = typed.normalize("NFKD").replace(/[\p{M}'’]/gu, "");
  return (unaccented.toLowerCase().match(/[a-z0-9]+/g) ?? []).join("-");
}

/** @type {() => Promise<void>} */
async function makeBucket() {
  const name = h("input", { required: true, placeholder: "photos", autocapitalize: "none" });
  const rule = "Use at least three of the letters a to z, or digits.";
  const preview = h("span", "", rule);
  name.oninput = () => {
    const bucket = bucketName(name.value);
    preview.textContent = bucket.length < 3 ? rule : `It will be called ${bucket}.`;
  };
  const made = await dialog({ title: "New bucket", body: field("Name", name, preview), yes: "Make it" }, async () => {
    const bucket = bucketName(name.value);
    await ask("files/buckets/make", { bucket });
    return bucket;
  });
  if (made) go({ screen: "files", bucket: made });
}

/** @type {(bucket: string) => Promise<void>} */
export async function removeBucket(bucket) {
  const effect = isShared(bucket)
    ? "It leaves your list. That works once you can no longer read it."
    : "It is no longer shared with anybody. For 30 days, Undo can still bring back what it held.";
  const question = { title: ["Remove ", named(titleOf(bucket)), "?"], body: p(effect), yes: "Remove", grave: true };
  if (!(await dialog(question, () => ask("files/buckets/remove", { bucket })))) return;
  go({ screen: "files" });
  notify("The bucket is removed.");
}
