// Shows what was deleted or replaced, and brings it back.

import { dialog, runJob } from "./dialogs.js";
import { button, choice, field, fill, h, heading, hint, later, named, notify, p, row, rows, section } from "./dom.js";
import { longList, searchable } from "./lists.js";
import { ask } from "./node.js";
import { refresh } from "./places.js";
import { count, isKeyroutes, nameOf, parentOf, size, thumbnailBucket, when } from "./words.js";

/** @type {Record<string, string>} */
const verbs = { overwritten: "replaced", undone: "changed by an undo" };

/** @type {[UndoAction, (files: string) => string][]} */
const effects = [
  ["undelete", (files) => `Bring back ${files}, deleted since`],
  ["revert", (files) => `Put back the earlier version of ${files}`],
  ["remove", (files) => `Remove ${files}, added since`],
  ["missing", (files) => `Leave ${files} alone, as no earlier version can be read`],
  ["expired", (files) => `Leave ${files} alone, as the earlier version is no longer kept`],
];

/** @type {(place: Place, signal: AbortSignal) => HTMLElement} */
export function undoScreen(place, signal) {
  const load = async () => {
    const all = (await ask("history/buckets", {}, signal)) ?? [];
    const own = (/** @type {string} */ name) => Number(isKeyroutes(name));
    const names = all.filter((name) => name !== thumbnailBucket).sort((a, b) => own(a) - own(b));
    const bucket = place.bucket ?? names[0];
    if (!bucket) return rows([], "You have no buckets yet.");
    const buckets = Object.assign(choice(names.map((name) => [name, name])), { value: bucket });
    const past = h("div", "", pastOf(bucket, signal));
    buckets.onchange = () => {
      history.replaceState({ screen: "undo", bucket: buckets.value }, "");
      fill(past, pastOf(buckets.value, signal));
    };
    return [field("Bucket", buckets), past];
  };
  const promise = hint("Whatever is deleted or replaced in your buckets is kept for 30 days, whoever did it.");
  return h("div", "screen", heading("Undo"), promise, later(load));
}

/** @type {(bucket: string, signal: AbortSignal) => HTMLElement} */
function pastOf(bucket, signal) {
  const scope = { bucket, key: "", prefix: false };
  return later(async () => {
    const [losses, past] = await Promise.all([ask("history/losses", scope, signal), ask("history", scope, signal)]);
    const folder = choice([["", "The whole bucket"], ...foldersOf(losses.latest).map((key) => [key, `Only ${key}`])]);
    const change = (/** @type {Burst} */ { objects, folders, kind, first, by }) => {
      const back = button("Go back to before this", () => undo({ bucket, key: folder.value, prefix: true }, first));
      return row("undo", `${amountOf({ objects, folders })} ${verbs[kind] ?? kind}`, `${when(first)} · by ${by}`, back);
    };
    const which = field("What to put back", folder, "Every later change there is taken back too.");
    return [
      past.bucket_deleted && p("This bucket has been removed. It comes back with the first file that you bring back."),
      section("Deleted and replaced files", lossList(bucket, losses.latest)),
      losses.cut && hint("Only the latest are listed. Going back to an earlier time covers all of them."),
      section("Go back to an earlier time", which, longList(past.bursts ?? [], change, "Nothing has happened here.")),
    ];
  });
}

/** The folders, at any depth, in which something was lost.
 * @type {(losses: Loss[]) => string[]} */
function foldersOf(losses) {
  const folders = new Set();
  for (const { key } of losses) {
    for (let above = parentOf(key); above; above = parentOf(above)) folders.add(above);
  }
  return [...folders].sort();
}

/** @type {(bucket: string, losses: Loss[]) => Child} */
function lossList(bucket, losses) {
  const draw = (/** @type {Loss} */ { key, deleted, time, by, days_left }) => {
    const story = `${deleted ? "Deleted" : "Replaced"} ${when(time)} by ${by} · kept for ${count(days_left, "more day")}`;
    const back = button("Bring back", () => undo({ bucket, key, prefix: false }, time));
    return row(key.endsWith("/") ? "folder" : "file", named(key), story, back);
  };
  return searchable(losses, (loss) => loss.key, draw, "Nothing has been deleted or replaced.");
}

/** @type {(path: Path) => Promise<void>} */
export async function earlierVersions(path) {
  const scope = { ...path, prefix: false };
  const all = (await ask("history", scope)).writes ?? [];
  const writes = all.filter(({ kind, aside }) => kind !== "passed over" && !aside); // so each has replaced the next
  const versions = writes.flatMap((write, i) => {
    if (write.deletes || write.unreadable) return [];
    const replaced = writes[i - 1]?.time;
    const tool = replaced ? button("Bring back", () => undo(scope, replaced)) : i === 0 && hint("The present one");
    return row("file", write.time ? when(write.time) : "Long ago", `${size(write.size)} · by ${write.by}`, tool);
  });
  await dialog({ title: ["Versions of ", named(nameOf(path.key))], body: rows(versions, "None is kept.") });
}

/** @type {(plan: UndoPlan, ...actions: UndoAction[]) => number} */
const total = (plan, ...actions) => actions.reduce((sum, action) => sum + (plan.objects?.[action]?.objects ?? 0), 0);

/** @type {(tally: {objects: number, folders?: number, versions?: number}) => string} */
function amountOf({ objects, folders = 0, versions = 0 }) {
  const kinds = Object.entries({ file: objects - folders - versions, folder: folders, version: versions });
  return kinds.flatMap(([kind, n]) => (n > 0 ? count(n, kind) : [])).join(" and ") || count(0, "file");
}

/** @type {(tally: UndoTally | undefined, say: (files: string) => string) => Child} */
function effect(tally, say) {
  if (!tally?.first) return null;
  const names = tally.first.map((key, i) => [i > 0 && ", ", named(key)]);
  return h("li", "", say(amountOf(tally)), hint(names, tally.objects > names.length && ", and more"));
}

/** @type {(plan: UndoPlan) => Child[]} */
function effectsOf(plan) {
  return [
    plan.makes_bucket && h("li", "", "Make the bucket again, shared with nobody"),
    !plan.makes_bucket && (plan.lists_bucket || plan.mends_list) && h("li", "", "Mend the list of your buckets"),
    plan.switches_versioning && h("li", "", "Switch versioning on for the whole bucket, for good"),
    plan.switches_locking && h("li", "", "Switch object lock on for the whole bucket, for good"),
    ...effects.map(([action, say]) => effect(plan.objects?.[action], say)),
    effect(plan.earlier, (files) => `Use an even earlier version of ${files}, as the right one cannot be read`),
    effect(plan.unseen, (files) => `Count on sleeping laptops for ${files}, whose contents are on none that is awake`),
    effect(plan.unsure, (files) => `Perhaps pick the wrong version of ${files}, as some laptops' clocks are wrong`),
    Boolean(plan.settings) && h("li", "", "Put back the bucket's settings"),
  ].filter(Boolean);
}

/** @type {(scope: Scope, to: string) => Promise<void>} */
function undo(scope, to) {
  const describe = (/** @type {UndoPlan} */ plan) => {
    const list = effectsOf(plan);
    if (list.length === 0) return { title: "Nothing to undo", body: p("All is as it was at that time.") };
    const warning =
      plan.long_ago && p("That is over 30 days ago. Files that were deleted so long ago do not come back.");
    const body = [p(`To go back to ${when(to)}, this will:`), h("ul", "effects", list), warning];
    const files = total(plan, "undelete", "revert", "remove");
    return { title: "Undo?", body: [body, hint("You can undo this too.")], yes: "Go back", files };
  };
  return runJob("undo", { ...scope, to }, describe, (done) => {
    refresh();
    if (!done) return;
    const lost = total(done, "missing", "expired") + done.earlier.objects;
    const unshown = done.unshown.objects;
    if (lost) notify(`${count(lost, "file")} could not be put back as of that time.`, true);
    const unseen = done.unseen.objects;
    if (unseen) notify(`${count(unseen, "file")} may be lost, or only on laptops that sleep.`, true);
    if (unshown) notify(`This has left alone ${count(unshown, "file")} that changed meanwhile.`, true);
    if (done.bucket_changed) notify("The bucket has been deleted or hidden again meanwhile.", true);
    if (done.rules_stay) notify("The bucket's lifecycle rules are still set, and may delete more.", true);
    notify(`Done: ${count(total(done, "undelete", "revert", "remove"), "change")}.`);
  });
}
