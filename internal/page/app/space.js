// What takes the member's space, and how the cooperative is doing.

import { stop } from "./devices.js";
import { dialog } from "./dialogs.js";
import { button, fill, h, heading, hint, later, named, p, problem, section } from "./dom.js";
import { deputySection, fleetOf } from "./fleet.js";
import { lendingSection } from "./lending.js";
import { changeQuota } from "./members.js";
import { finding, needsList, showNeeds } from "./needs.js";
import { ask, statusReport } from "./node.js";
import { go, pause, refresh } from "./places.js";
import { startsByItself, staysAwake } from "./running.js";
import { ownGroup } from "./session.js";
import { sheet } from "./setup.js";
import { forgetTiles } from "./tiles.js";
import { upgradeSection } from "./upgrade.js";
import { backupBucket, count, isKeyroutes, size, thumbnailBucket, titleOf, when } from "./words.js";

/** @type {(used: number, of: number, what: string, ...notes: Child[]) => HTMLElement} */
function gauge(used, of, what, ...notes) {
  const bar = h("progress", { max: of || 1, value: used, ariaLabel: "Space in use" });
  return h("div", "card padded stack", p(h("strong", "figure", size(used)), ` of ${size(of)} ${what}`), bar, notes);
}

/** What a report says besides its needs, and besides the topics that are shown elsewhere.
 * @type {(report: StatusReport, ...elsewhere: string[]) => HTMLElement} */
function findings({ data, answers, needs }, ...elsewhere) {
  const others = answers.filter(({ id, text }) => !elsewhere.includes(id) && !needs.list.some((n) => n.text === text));
  const all = data ? [{ ...data, question: "Are my files safe?" }, ...others] : others;
  return h(
    "ul",
    "card rows",
    all.map(({ level, question, text }) => finding(level, question, text)),
  );
}

/** A report asks every laptop, so a screen that is left open stops asking after ten minutes.
 * @type {(signal: AbortSignal, draw: (report: StatusReport) => Child) => HTMLElement} */
function followReport(signal, draw) {
  const load = async () => {
    const report = await statusReport(signal);
    const age = hint(`As of ${when(new Date().toISOString())}. `, button("Check again", refresh, "link"));
    return [age, draw(report)];
  };
  const part = later(load);
  const renew = async () => {
    for (let minutes = 0; minutes < 10; minutes++) {
      await pause(60, signal);
      if (signal.aborted) return;
      if (!document.hidden) fill(part, await load().catch(problem));
    }
  };
  renew();
  return part;
}

/** @type {(report: StatusReport) => Child} */
function needsOf({ needs }) {
  const list = needs.list.filter(({ kind }) => kind !== "large-change"); // which shows above every screen
  const unknown = needs.unknown && hint("Not everything could be checked, as some laptops are asleep or out of reach.");
  return list.length > 0 ? section("Needs you", needsList(list), unknown) : unknown;
}

/** @type {(place: Place, signal: AbortSignal) => HTMLElement} */
export function spaceScreen(_, signal) {
  // Only a report counts what lies in a bucket that is no longer shared with the member.
  let reported = 0;
  let drawOwn = () => {};
  const space = later(async () => {
    const { store, promise, yours } = await ask("usage", {}, signal);
    if (!yours) return null;
    const { total, buckets } = yours;
    const kept = total.kept_bytes > 0 && hint(`Deleted and replaced files take ${size(total.kept_bytes)} beside this.`);
    const vote = !ownGroup && p(button("Propose another quota", () => changeQuota(store), "link"));
    const own = h("div", "stack");
    const what = total.estimated ? "used, roughly" : "used";
    drawOwn = () =>
      fill(own, gauge(Math.max(total.used_bytes, reported), store.quota_bytes, what, kept, hint(promise), vote));
    drawOwn();
    const all = store.known ? gauge(store.used_bytes, store.room_bytes, "used", hint(store.text)) : hint(store.text);
    const cards = buckets.map((bucket) => usageCard(bucket, signal));
    return [
      h(
        "div",
        "pair",
        section(ownGroup ? "The group's quota" : "Your quota", own),
        section("The whole cooperative", all),
      ),
      section("What uses it", cards.some(Boolean) ? cards : h("p", "card none", "Nothing yet.")),
    ];
  });
  if (ownGroup) return h("div", "screen", heading("Space"), space);
  const needs = h("div", "stack");
  const health = followReport(signal, (report) => {
    showNeeds(report.needs.list);
    const before = reported;
    reported = report.data?.used_bytes ?? 0;
    if (reported !== before) drawOwn();
    fill(needs, needsOf(report));
    return findings(report, "votes", "share", "store", "changes");
  });
  return h("div", "screen", heading("Space"), needs, space, section("How things are", health), lendingSection(signal));
}

/** @type {(bucket: BucketUse, signal: AbortSignal) => Child} */
function usageCard(bucket, signal) {
  const { name, shared, deleted, failure, estimated, objects, bytes } = bucket;
  if (shared && objects === 0 && !failure) return null;
  const own = {
    [thumbnailBucket]: "Old thumbnails, which will be removed",
    [backupBucket]: "Backups of your computers",
  }[name];
  const title = isKeyroutes(name) ? own : [shared && "Your files in ", named(titleOf(name)), deleted && " (deleted)"];
  if (failure) return h("div", "card padded stack", h("strong", "", title), problem(bucket.plain ?? failure));
  const open = button("Open", () =>
    go(name === backupBucket ? { screen: "backup" } : { screen: "files", bucket: name }),
  );
  const tool = name !== thumbnailBucket && open;
  const amounts = [
    `${estimated ? "About " : ""}${size(bytes)} in ${count(objects, "file")}`,
    bucket.owner_gone && "takes no quota, as its owner has gone",
    bucket.versions_bytes > 0 && `${size(bucket.versions_bytes)} in old versions`,
    bucket.unfinished_bytes > 0 && `${size(bucket.unfinished_bytes)} in unfinished uploads, which end within a week`,
    bucket.kept_bytes > 0 && `${size(bucket.kept_bytes)} kept for undo, for 30 days`,
  ];
  const removal = button("Remove them", () => removeTiles(name), "link");
  const tiles = bucket.tiles_bytes > 0 && hint(`Thumbnails and previews take ${size(bucket.tiles_bytes)}. `, removal);
  const about = h("div", "about", h("strong", "", title), hint(amounts.filter(Boolean).join(" · ")), tiles);
  const parts = !isKeyroutes(name) && bytes > 0 && largestParts(bucket, signal);
  return h("div", "card padded stack", h("div", "question", about, !deleted && tool), parts);
}

/** Each lists a whole bucket, so they take turns.
 * @type {Promise<unknown>} */
let lastListing = Promise.resolve();

/** A large bucket is listed only if the member asks.
 * @type {(bucket: BucketUse, signal: AbortSignal) => HTMLElement} */
function largestParts({ name, estimated }, signal) {
  const load = async () => {
    const listing = lastListing.then(() => ask("files/usage", { bucket: name, key: "" }, signal));
    lastListing = listing.catch(() => null);
    const { bytes, largest } = await listing;
    return largest.map((part) => {
      const bar = h("progress", { max: bytes, value: part.bytes, ariaHidden: "true" });
      return h("div", "part", named(part.name), bar, h("span", "hint", size(part.bytes)));
    });
  };
  if (!estimated) return later(load);
  const parts = h("div", "");
  fill(
    parts,
    button("Find what is largest", () => fill(parts, later(load)), "link"),
  );
  return parts;
}

/** @type {(bucket: string) => Promise<void>} */
async function removeTiles(bucket) {
  const body = p("They are made again as the photos are looked at. The photos themselves stay.");
  const question = { title: "Remove this bucket's thumbnails?", body, yes: "Remove" };
  if (!(await dialog(question, () => ask("files/tiles/remove", { bucket })))) return;
  forgetTiles();
  refresh();
}

/** @type {(place: Place, signal: AbortSignal) => HTMLElement} */
export function fleetScreen(_, signal) {
  return h("div", "screen", heading("Laptops"), deputySection(signal), followReport(signal, fleetOf));
}

const leaveItRunning = "If you can, leave it running for a few days, so that the other laptops can copy from it.";

/** All that a donated laptop shows.
 * @type {(self: Progress, signal: AbortSignal) => HTMLElement} */
export function laptopScreen({ member = "", trouble }, signal) {
  const health = followReport(signal, (report) => {
    const { disk, may_go_off } = report.self;
    const answer = may_go_off ? `May it be switched off? ${may_go_off.text} ` : "";
    const advice = may_go_off?.level === "good" ? answer : answer + leaveItRunning;
    // The others answer no laptop that is shut out, so it cannot tell how they are.
    if (trouble && disk?.offered_bytes === 0)
      return p(`It still holds ${size(disk.used_bytes)} of members' files. ${advice}`);
    return [
      disk && gauge(disk.used_bytes, disk.offered_bytes, "holds members' files"),
      needsOf(report),
      findings(report, "votes"),
      fleetOf(report),
    ];
  });
  return sheet(
    "This laptop is donated",
    trouble ? problem(trouble) : p("It is part of the home that ", named(member), " keeps. Leave it plugged in."),
    startsByItself("This laptop then helps nobody.", signal),
    !trouble && staysAwake(),
    health,
    upgradeSection(signal),
    p(button("Stop Keyroute", stop)),
  );
}
