// Chooses the screen, by how far the device has come and where the member has gone.

import { backupScreen } from "./backup.js";
import { bucketsScreen } from "./buckets.js";
import { devicesScreen } from "./devices.js";
import { button, dismissNotices, fill, h, hint, named, p, problem } from "./dom.js";
import { folderScreen } from "./folder.js";
import { actFor } from "./groups.js";
import { icon } from "./icons.js";
import { membersScreen } from "./members.js";
import { followNeeds, needsBanner } from "./needs.js";
import { ask } from "./node.js";
import { paperBanner } from "./paper.js";
import { go, here, pause } from "./places.js";
import { preparingPanel } from "./preparing.js";
import { end, ended, enter, isPhone, ownGroup } from "./session.js";
import { brand, sheet, stoppedScreen, welcomeScreen } from "./setup.js";
import { fleetScreen, laptopScreen, spaceScreen } from "./space.js";
import { undoScreen } from "./undo.js";
import { tellUnfinished } from "./unfinished.js";
import { unsaved, uploadPanel } from "./uploads.js";
import { waitingScreen } from "./waiting.js";
import { followChanges, warningsBanner } from "./warnings.js";
import { count } from "./words.js";

/** @typedef {(place: Place, signal: AbortSignal) => HTMLElement} Screen */

/** @type {Screen} */
const filesScreen = (place, signal) => (place.bucket ? folderScreen(place, signal) : bucketsScreen(signal));

/** @type {Record<string, [label: string, shape: import("./icons.js").Shape, draw: Screen]>} */
const screens = {
  files: ["Files", "folder", filesScreen],
  undo: ["Undo", "undo", undoScreen],
  backup: ["Backup", "backup", backupScreen],
  members: ["Members", "people", membersScreen],
  devices: ["Devices", "laptop", devicesScreen],
  laptops: ["Laptops", "laptop", fleetScreen],
  space: ["Space", "space", spaceScreen],
};

/** The node gives a phone nothing else. */
const onPhones = ["files", "undo"];
/** The rest is the member's own. */
const forGroups = ["files", "undo", "space"];

/** How many unanswered questions in a row mean that the node has stopped. */
const patience = 3;

const page = document.getElementById("page") ?? document.body;
const trouble = h("div", "trouble");
const groupBanner = h("div", { className: "question whose", hidden: !ownGroup });
let leaving = new AbortController();
/** @type {Progress | undefined} */
let progress;

/** @type {(current: string, who: Progress) => HTMLElement} */
function navigation(current, who) {
  const offered = Object.entries(screens).filter(
    ([screen]) => (!isPhone() || onPhones.includes(screen)) && (!ownGroup || forGroups.includes(screen)),
  );
  const links = offered.map(([screen, [label, shape]]) => {
    const open = () => {
      dismissNotices();
      go({ screen });
    };
    const link = button([icon(shape), label], open, `to-${screen}`);
    link.ariaCurrent = screen === current ? "page" : null;
    return link;
  });
  const self = h("div", "self", p(named(who.member ?? "")), hint(who.device));
  return h("aside", "side", brand(), h("nav", { ariaLabel: "Screens" }, links), self);
}

/** @type {(now: Progress, signal: AbortSignal) => HTMLElement} */
function screenFor(now, signal) {
  if (now.stage === "new") return welcomeScreen(here());
  if (now.stage === "stopped") return stoppedScreen();
  if (now.stage === "waiting") return waitingScreen(now, signal);
  if (now.stage === "laptop") return laptopScreen(now, signal);
  const place = here();
  const draw = screens[place.screen]?.[2] ?? filesScreen;
  if (!isPhone()) followNeeds(signal);
  followChanges(place.screen === "undo" || (place.screen === "files" && !place.bucket), signal);
  const banner = place.screen !== "space" && needsBanner; // which has the whole list
  const main = h(
    "main",
    { tabIndex: -1 },
    groupBanner,
    trouble,
    warningsBanner,
    banner,
    paperBanner,
    draw(place, signal),
  );
  return h("div", "shell", navigation(place.screen, now), h("div", "content", main, preparingPanel, uploadPanel));
}

/** @type {() => void} */
function leave() {
  leaving.abort();
  leaving = new AbortController();
  for (const open of document.querySelectorAll("dialog")) open.close();
}

/** @type {() => void} */
function draw() {
  if (!progress || ended.aborted) return;
  leave();
  fill(page, screenFor(progress, leaving.signal));
  const first = page.querySelector("[autofocus]") ?? page.querySelector("main");
  if (first instanceof HTMLElement) first.focus();
}

/** @type {(title: string, ...text: Child[]) => void} */
function shut(title, ...text) {
  leave();
  const advice = isPhone()
    ? "On your computer's page, choose Devices, and add this phone again."
    : ["Close this tab, and run ", h("code", "", "keyroute open"), " again."];
  fill(page, sheet(title, text, p(advice)));
}

/** @type {(now: Progress) => void} */
function advance(now) {
  const before = progress?.stage;
  if (before === "new" && now.stage === "stopped" && page.querySelector("form")) return; // which starts the node itself
  const hasLaptopNews = now.stage === "laptop" && now.trouble !== progress?.trouble; // its screen has no banner
  progress = now;
  fill(trouble, now.trouble && problem(now.trouble));
  if (before === now.stage && !hasLaptopNews) return;
  if (before) history.replaceState(null, "");
  draw();
}

/** @type {() => Promise<void>} */
async function followStage() {
  let silences = 0;
  while (silences < patience && !ended.aborted) {
    const now = await ask("stage", {}).catch(() => undefined);
    silences = now ? 0 : silences + 1;
    if (now && JSON.stringify(now) !== JSON.stringify(progress)) advance(now);
    await pause(1, ended);
  }
  end();
}

/** Says on every screen whose files these are. @type {() => Promise<void>} */
async function nameGroup() {
  const back = button("Back to my own files", () => actFor());
  fill(groupBanner, p("A group's files"), back);
  const group = await ask("group/find", { name: ownGroup }).catch(() => undefined);
  if (group) fill(groupBanner, p("The group ", h("strong", "", named(group.name))), back);
}

addEventListener("popstate", draw);
addEventListener("hashchange", () => location.reload()); // a new link has been pasted into this tab
// A file that misses its folder would otherwise replace the page.
for (const type of ["dragenter", "dragover", "drop"]) addEventListener(type, (event) => event.preventDefault());
ended.addEventListener("abort", () => {
  const lost = unsaved() > 0 && problem(`${count(unsaved(), "file")} had not been stored yet, and must be added again`);
  shut("Keyroute has stopped", p("What you have stored is safe."), lost);
});

tellUnfinished();
if (!(await enter())) shut("This link works only once");
else if (isPhone()) advance({ stage: "member" });
else followStage();
if (ownGroup && !ended.aborted) nameGroup();
