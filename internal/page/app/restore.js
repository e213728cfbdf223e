// Picks a day and a file from the backups of any of the member's computers, and restores that.

import { dialog, runJob } from "./dialogs.js";
import { button, h, heading, hint, later, named, p, problem, row, section } from "./dom.js";
import { longList, searchable } from "./lists.js";
import { ask } from "./node.js";
import { go, refresh } from "./places.js";
import { backupBucket, count, parentOf, size, when } from "./words.js";

/** @type {(own: string, signal: AbortSignal) => HTMLElement} */
export function backupList(own, signal) {
  return later(async () => {
    const { snapshots, failure } = await ask("backup/list", {}, signal);
    const computers = new Map(snapshots.map((snapshot) => [snapshot.repository, snapshot.hostname]));
    const sections = Array.from(computers, ([repository, name]) => {
      const its = snapshots.filter((snapshot) => snapshot.repository === repository);
      const removal = repository !== own && button("Delete these backups", () => removeAll(repository, name), "link");
      return section(
        ["Backups of ", repository === own ? "this computer" : [named(name), ` (${repository.slice(0, 8)})`]],
        longList(its, snapshotRow, ""),
        p(removal),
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
  ];
  const lack = snapshot.damaged ? "Not complete: damaged" : snapshot.doubted ? "May be damaged" : "Not complete";
  return row("backup", when(snapshot.time), snapshot.complete ? snapshot.unverified && "Not verified" : lack, tools);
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
  const describe = (/** @type {Jobs["backup/restore"][1]} */ { files, bytes, into }) => ({
    title: `Restore ${count(files, "file")}?`,
    body: [
      p(
        `That is ${size(bytes)}. It goes into the new folder `,
        h("strong", "", named(into)),
        ", and replaces nothing.",
      ),
      hint("Keep this page open meanwhile. At night, it may have to wait for laptops to wake."),
    ],
    yes: "Restore",
  });
  return runJob("backup/restore", { repository, id, path }, describe, (result) => {
    if (!result) return;
    const lacks = longList(result.missing ?? [], ({ path, why }) => row("file", named(path), why, null), "");
    const body = [p("You will find it in ", h("strong", "", named(result.into)), "."), result.missing && lacks];
    dialog({ title: result.missing ? "Restored, but for these" : "Restored", body });
  });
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
