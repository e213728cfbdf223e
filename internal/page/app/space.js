// What takes the member's space, and how the cooperative is doing.

import { afterRestarts } from "./backup.js";
import { stop } from "./devices.js";
import { runJob } from "./dialogs.js";
import { button, h, heading, hint, later, named, p, problem, section, sentence } from "./dom.js";
import { ask, statusReport } from "./node.js";
import { go, refresh } from "./places.js";
import { sheet } from "./setup.js";
import { backupBucket, count, isKeyroutes, size, thumbnailBucket, titleOf } from "./words.js";

/** @type {(used: number, of: number, what: string) => HTMLElement} */
function gauge(used, of, what) {
  const bar = h("progress", { max: of || 1, value: used, ariaLabel: "Space in use" });
  return h("div", "card padded stack", p(h("strong", "figure", size(used)), ` of ${size(of)} ${what}`), bar);
}

/** @type {(report: StatusReport) => HTMLElement} */
function findings({ data, answers }) {
  const others = answers.filter(({ id }) => id !== "votes");
  const all = data ? [{ ...data, question: "Are my files safe?" }, ...others] : others;
  const items = all.map(({ level, question, text }) =>
    h("li", "row", h("span", `light is-${level}`), h("div", "about", p(question), hint(sentence(text)))),
  );
  return h("ul", "card rows", items);
}

/** @type {(place: Place, signal: AbortSignal) => HTMLElement} */
export function spaceScreen(_, signal) {
  const buckets = later(async () => {
    const all = await ask("files/buckets", {}, signal);
    /** @type {Promise<unknown>} */
    let last = Promise.resolve();
    // One at a time, as each lists a whole bucket.
    const inTurn = (/** @type {Bucket} */ bucket) => {
      const usage = last.then(() => ask("files/usage", { bucket: bucket.name, key: "" }, signal));
      last = usage.catch(() => null);
      return usage;
    };
    const cards = all.map((bucket) => later(async () => usageCard(bucket, await inTurn(bucket))));
    return all.length ? cards : h("p", "card none", "Nothing yet.");
  });
  const kept = hint("Deleted and replaced files are kept for 30 days beside this, up to as much again.");
  const total = h("div", "stack");
  const health = later(async () => {
    const report = await statusReport(signal);
    if (report.data) total.replaceChildren(gauge(report.data.used_bytes, report.data.quota_bytes, "used"), kept);
    return findings(report);
  });
  return h(
    "div",
    "screen",
    heading("Space"),
    total,
    section("What uses it", buckets),
    section("How things are", health),
  );
}

/** @type {(bucket: Bucket, usage: Usage) => Child} */
function usageCard({ name, shared }, { files, bytes, largest, unfinished }) {
  if (shared && files === 0) return null;
  const own = { [thumbnailBucket]: "Thumbnails of your photos", [backupBucket]: "Backups of your computers" }[name];
  const title = own ?? [shared && "Your files in ", named(titleOf(name))];
  const open = button("Open", () =>
    go(name === backupBucket ? { screen: "backup" } : { screen: "files", bucket: name }),
  );
  const tool = name === thumbnailBucket ? files > 0 && button("Remove them", () => removeThumbnails(name)) : open;
  const about = h("div", "about", h("strong", "", title), hint(`${size(bytes)} in ${count(files, "file")}`));
  const parts = largest.map((part) => {
    const bar = h("progress", { max: bytes, value: part.bytes, ariaHidden: "true" });
    return h("div", "part", named(part.name), bar, h("span", "hint", size(part.bytes)));
  });
  const more =
    unfinished > 0 && hint(`Not counted: ${count(unfinished, "unfinished upload")}, which end within a week.`);
  return h("div", "card padded stack", h("div", "question", about, tool), !isKeyroutes(name) && parts, more);
}

/** @type {(bucket: string) => Promise<void>} */
function removeThumbnails(bucket) {
  const body = p(
    "That includes those of photos that you have deleted. The others are made again when you look at them.",
  );
  const question = { title: "Remove all thumbnails?", body, yes: "Remove" };
  return runJob("files/change", { bucket, keys: [""] }, ({ files }) => ({ ...question, steps: files }), refresh);
}

/** All that a donated laptop shows.
 * @type {(self: Progress, signal: AbortSignal) => HTMLElement} */
export function laptopScreen({ member = "", trouble }, signal) {
  const health = later(async () => {
    const report = await statusReport(signal);
    const { disk } = report.self;
    return [disk && gauge(disk.used_bytes, disk.offered_bytes, "holds members' files"), findings(report)];
  });
  return sheet(
    "This laptop is donated",
    trouble ? problem(trouble) : p("It is part of the home that ", named(member), " keeps. Leave it plugged in."),
    health,
    hint(sentence(afterRestarts)),
    p(button("Stop Keyroute", stop)),
  );
}
