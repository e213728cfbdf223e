// Chooses the folders that this computer backs up, and shows how that goes.

import { chooseFolder } from "./chooser.js";
import { dialog } from "./dialogs.js";
import {
  attempt,
  button,
  choice,
  field,
  fill,
  h,
  heading,
  hint,
  later,
  named,
  p,
  problem,
  row,
  rows,
  section,
  sentence,
} from "./dom.js";
import { ask } from "./node.js";
import { follow, refresh } from "./places.js";
import { backupList, restoreScreen } from "./restore.js";
import { startsByItself } from "./running.js";
import { count, when } from "./words.js";

/** @type {(place: Place, signal: AbortSignal) => HTMLElement} */
export function backupScreen({ snapshot, key }, signal) {
  if (snapshot) return restoreScreen(snapshot, key ?? snapshot.top, signal);
  const load = async () => {
    const fetchState = () => ask("backup", {}, signal);
    const noRestic = await ask("backup/restic", {}, signal).then(() => null, problem);
    let state = await fetchState();
    const standing = h("div", { role: "status" }, standingOf(state));
    const list = h("div", "", !noRestic && backupList(state, signal));
    const changed = (/** @type {BackupState} */ now) => {
      fill(standing, standingOf(now));
      if (now.stored !== state.stored) fill(list, backupList(now, signal));
      state = now;
    };
    follow(state, fetchState, changed, signal, 1);
    if (noRestic && !state.folders?.length) return [noRestic, p(button("I have installed it", refresh))];
    const restarts = state.folders?.length ? startsByItself("So do your backups.", signal) : null;
    return [noRestic, standing, restarts, foldersOf(state), list];
  };
  return h("div", "screen", heading("Backup"), later(load));
}

/** @type {(state: BackupState) => Child} */
function standingOf({ verdict, doing, percent, waiting, checked }) {
  if (!verdict)
    return hint("Keyroute can back up folders of this computer by itself. Your phrase alone restores them.");
  const check = checked && `A sample was last read back on ${when(checked)}.`;
  const wait = waiting && " It waits for laptops that do not answer.";
  const about = h("div", "about", p(sentence(verdict.text)), hint(doing ? [`Keyroute is ${doing}.`, wait] : check));
  const tool = !doing && button("Back up now", () => ask("backup/change", { now: true }));
  const bar = Boolean(percent) && h("progress", { max: 100, value: percent, ariaLabel: "Backed up so far" });
  return h("div", "card row", h("span", `light is-${verdict.level}`), about, h("div", "tools", tool), bar);
}

/** @type {(change: Questions["backup/change"][0]) => Promise<void>} */
async function change(change) {
  await ask("backup/change", change);
  refresh();
}

/** @type {(path: string) => Promise<void>} */
async function stopBackingUp(path) {
  const body = p(
    "Later backups leave ",
    named(path),
    " out. The earlier ones keep it until they are removed for their age.",
  );
  await dialog({ title: "Stop backing this folder up?", body, yes: "Stop it", grave: true }, () =>
    change({ remove: [path] }),
  );
}

/** @type {(state: BackupState) => HTMLElement} */
function foldersOf({ folders, skipped, outside, every_hours }) {
  const removal = (/** @type {string} */ label, /** @type {string} */ path) =>
    button(label, () => change({ remove: [path] }));
  const skippedRow = (/** @type {string} */ path) =>
    outside?.includes(path)
      ? row("close", named(path), "Is left out, and is in no folder that is backed up", removal("Forget this", path))
      : row("close", named(path), "Is left out", removal("Include again", path));
  const list = [
    ...(folders ?? []).map((path) =>
      row(
        "folder",
        named(path),
        null,
        button("Stop backing up", () => stopBackingUp(path)),
      ),
    ),
    ...(skipped ?? []).map(skippedRow),
  ];
  const add = button("Add a folder", () => choose("Back up this folder", "add"), "primary");
  if (list.length === 0) return p(add);
  const skip = button("Leave something out", () => choose("Leave this out", "skip"));
  const periods = {
    [every_hours]: `Every ${count(every_hours, "hour")}`,
    1: "Every hour",
    24: "Every day",
    168: "Every week",
  };
  const every = Object.assign(choice(Object.entries(periods)), { value: String(every_hours) });
  every.onchange = () => attempt(() => ask("backup/change", { every_hours: Number(every.value) }));
  const help = "It catches up after a sleep.";
  return section(
    "Folders",
    rows(list, ""),
    h("div", "tools", add, skip, button("Leave out by name", skipNames)),
    field("How often", every, help),
  );
}

/** @type {(yes: string, list: "add" | "skip") => Promise<void>} */
async function choose(yes, list) {
  if (await chooseFolder({ yes }, (path) => ask("backup/change", { [list]: [path] }))) refresh();
}

/** @type {() => Promise<void>} */
async function skipNames() {
  const pattern = h("input", { required: true, placeholder: "*.iso", autocapitalize: "none", spellcheck: false });
  const body = field(
    "Name",
    pattern,
    "Files and folders with this name are left out everywhere. A * stands for any text.",
  );
  const skip = () => {
    const name = pattern.value.trim();
    return ask("backup/change", { skip: [/[*?]/.test(name) ? name : `**/${name}`] });
  };
  if (await dialog({ title: "Leave out by name", body, yes: "Leave them out" }, skip)) refresh();
}
