// Picks a day and a file from the backups of any of the member's computers, and restores that.

import { dialog, runJob } from "./dialogs.js";
import { button, h, heading, hint, later, named, notify, p, problem, row, section, sentence } from "./dom.js";
import { longList, searchable } from "./lists.js";
import { ask } from "./node.js";
import { go, refresh } from "./places.js";
import { backupBucket, count, exactlyWhen, parentOf, size, when } from "./words.js";

/** @type {(state: BackupState, signal: AbortSignal) => HTMLElement} */
export function backupList({ repository: own, folders }, signal) {
  return later(async () => {
    const { snapshots, failure } = await ask("backup/list", {}, signal);
    const computers = new Map(snapshots.map((snapshot) => [snapshot.repository, snapshot.hostname]));
    const sections = Array.from(computers, ([repository, name]) => {
      const its = snapshots.filter((snapshot) => snapshot.repository === repository);
      const removal = repository !== own && button("Delete these backups", () => removeAll(repository, name), "link");
      const isNew = !folders?.length && !computers.has(own);
      const heir = isNew && button("This computer replaces it", () => takeOver(repository, name));
      return section(
        ["Backups of ", repository === own ? "this computer" : [named(name), ` (${repository.slice(0, 8)})`]],
        longList(its, snapshotRow, ""),
        h("div", "tools", heir, removal),
      );
    });
    return [failure && problem(failure), sections];
  });
}

/** @type {(snapshot: Snapshot) => HTMLElement} */
function snapshotRow(snapshot) {
  const tools = [
    button("Choose files", () => go({ screen: "backup", snapshot })),
    button("Restore all", () => restore(snapshot, snapshot.top)),
    snapshot.pinned && button("Give up its restore", () => giveUp(snapshot)),
  ];
  const lack = snapshot.damaged ? "Not complete: damaged" : snapshot.doubted ? "May be damaged" : "Not complete";
  const standing = snapshot.complete ? snapshot.unverified && "Not verified" : lack;
  const notes = [standing, snapshot.pinned && "Kept for a restore that is not finished"].filter(Boolean);
  return row("backup", exactlyWhen(snapshot.time), notes.join(" · "), tools);
}

/** @type {(snapshot: Snapshot, path: string, signal: AbortSignal) => HTMLElement} */
export function restoreScreen(snapshot, path, signal) {
  const open = (/** @type {string} */ key) => go({ screen: "backup", snapshot, key });
  const entryRow = (/** @type {BackedUp} */ entry) => {
    if (entry.type === "symlink") return row("file", named(entry.name), "Only a link", null);
    const tool = button("Restore", () => restore(snapshot, entry.path));
    if (entry.type !== "dir") return row("file", named(entry.name), size(entry.size), tool);
    return row("folder", named(entry.name), null, [button("Open", () => open(entry.path)), tool]);
  };
  const list = later(async () => {
    const entries = await ask("backup/files", { repository: snapshot.repository, id: snapshot.id, path }, signal);
    return searchable(entries, (entry) => entry.name, entryRow, "This folder was empty.");
  });
  const up = () => (path === snapshot.top ? go({ screen: "backup" }) : open(parentOf(path).slice(0, -1) || "/"));
  const where = hint(named(path), " on ", named(snapshot.hostname));
  return h("div", "screen", heading(when(snapshot.time), button("Back", up)), where, list);
}

/** @type {(snapshot: Snapshot, path: string) => Promise<void>} */
function restore({ repository, id }, path) {
  const describe = (/** @type {Jobs["backup/restore"][1]} */ { files, bytes, into, damaged }) => ({
    title: damaged ? "Restore what is intact?" : `Restore ${count(files, "file")}?`,
    body: [
      damaged && problem("this backup may be damaged. You get every file that is intact, and the names of the others"),
      p(
        damaged ? "They go" : `That is ${size(bytes)}. It goes`,
        " into the new folder ",
        h("strong", "", named(into)),
        ". Nothing is replaced.",
      ),
      hint("Keep this page open meanwhile. At night, it may have to wait for laptops to wake."),
    ],
    yes: "Restore",
  });
  return runJob("backup/restore", { repository, id, path }, describe, async (result) => {
    if (!result) return;
    await showRestored(result);
    if (result.unfinished) refresh(); // its backup is now kept for it
  });
}

/** @type {(result: Restored) => Promise<unknown>} */
function showRestored({ into, missing, unfinished, met_damage, bare }) {
  const folder = h("strong", "", named(into));
  const withoutDates =
    Boolean(bare) && hint(`This disk could not keep the dates or rights of ${count(bare ?? 0, "file")}.`);
  if (!missing) return dialog({ title: "Restored", body: [p("You will find it in ", folder, "."), withoutDates] });
  const mend = met_damage && [
    "If parts of the backup were deleted, Undo can bring them back, one by one, in ",
    named(backupBucket),
    ". ",
  ];
  const body = [
    p("All the rest is in ", folder, "."),
    longList(missing, ({ path, why }) => row("file", named(path), sentence(why)), ""),
    unfinished && hint(mend, "The same restore then fetches only what is missing."),
    withoutDates,
  ];
  return dialog({ title: `${count(missing.length, "item")} could not be restored`, body });
}

/** @type {(snapshot: Snapshot) => Promise<void>} */
async function giveUp({ repository, id }) {
  const body = p("This backup can then be removed when it is old. The files that have been restored stay.");
  const question = { title: "Give up its unfinished restore?", body, yes: "Give it up" };
  if (await dialog(question, () => ask("backup/release", { repository, id }))) refresh();
}

/** @type {(repository: string, name: string) => Promise<void>} */
function removeAll(repository, name) {
  const describe = (/** @type {Tally} */ { files, bytes }) => ({
    title: ["Delete all backups of ", named(name), ` (${repository.slice(0, 8)})?`],
    body: p(`That frees ${size(bytes)}. First restore what you still need. You can undo this for 30 days.`),
    yes: "Delete",
    grave: true,
    files,
  });
  return runJob("files/change", { bucket: backupBucket, keys: [`${repository}/`] }, describe, refresh);
}

/** @type {(repository: string, name: string) => Promise<void>} */
async function takeOver(repository, name) {
  const body = p("Files that it has backed up are then not stored again. Its backups stay as they are.");
  const question = { title: ["Build on the backups of ", named(name), "?"], body, yes: "Build on them" };
  if (await dialog(question, () => ask("backup/change", { take_over: repository })))
    notify("Restore your files first, and then add their folders.");
}
