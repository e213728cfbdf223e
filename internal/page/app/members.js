// The members, and what they are deciding.

import { act, dialog } from "./dialogs.js";
import {
  button,
  copyable,
  field,
  fill,
  h,
  heading,
  hint,
  later,
  named,
  notify,
  p,
  problem,
  row,
  secretBox,
  section,
} from "./dom.js";
import { groupsSection } from "./groups.js";
import { longList, searchable } from "./lists.js";
import { ask } from "./node.js";
import { follow, refresh } from "./places.js";
import { isAdmitted } from "./sharing.js";
import { count, size } from "./words.js";

/** The kinds of motion that are not voted for by vouching. */
const expulsion = 3;
const settlement = 4;
const departure = 7;
const newManagers = 11;

const quotaChanges = [9, 12];

/** @type {(place: Place, signal: AbortSignal) => HTMLElement} */
export function membersScreen(_, signal) {
  const load = async () => {
    const fetchAll = () => Promise.all([ask("members", {}, signal), ask("groups", {}, signal)]);
    const first = await fetchAll();
    const lists = h("div", "stack", listsOf(first));
    follow(first, fetchAll, (now) => fill(lists, listsOf(now)), signal, 5);
    return lists;
  };
  const tools = [button("Add a request", addRequest), button("Invite somebody", invite, "primary")];
  return h("div", "screen", heading("Members", tools), later(load));
}

/** @type {(all: [Cooperative, Groups]) => Child} */
function listsOf([{ members, motions, mandate }, groups]) {
  const open = (motions ?? []).filter((m) => ![settlement, departure, newManagers].includes(m.kind) && !m.overruled);
  const waiting = open.filter((motion) => !motion.carried);
  const carried = open.filter((motion) => motion.carried);
  const admitted = members.filter(isAdmitted).sort((a, b) => a.name.localeCompare(b.name));
  const everyone = searchable(admitted, (member) => member.name, memberRow, "");
  return [
    mandate && hint(mandateText(mandate)),
    section("Waiting for votes", longList(waiting, motionRow, "There is nothing to decide.")),
    carried.length > 0 && section("Decided lately", longList(carried, motionRow, "")),
    groupsSection(groups, members),
    section(count(admitted.length, "member"), everyone),
  ];
}

/** @type {(mandate: NonNullable<Cooperative["mandate"]>) => Child} */
function mandateText({ needed, volunteers, homes, weeks }) {
  const names = named(volunteers.map(({ name }) => name).join(", "));
  return [`Any ${needed} of `, names, ` may admit ${count(homes, "more home")}, for ${count(weeks, "more week")}.`];
}

/** @type {(member: Member) => HTMLElement} */
function memberRow({ key, label, you, standing, laptops, gives, keeps_home }) {
  const gift = laptops > 0 && ` · keeps ${count(laptops, "laptop")}, with ${size(gives)}`;
  const home = !keeps_home && button("Let them keep laptops", () => admitHome(key), "link");
  return row("person", [named(label), you && " (you)"], [capital(standing), gift], !you && home);
}

/** @type {(text: string) => string} */
const capital = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/** @type {(motion: Standing) => HTMLElement} */
function motionRow(motion) {
  const { id, carried, votes, threshold, voters, objectors, yours, homes, homes_needed } = motion;
  const byHomes = homes < homes_needed;
  const instead = motion.seniors_instead > 0 ? `, or ${votes} of ${motion.seniors_instead} senior members` : "";
  const progress = byHomes ? `${homes} of ${homes_needed} homes${instead}` : `${votes} of ${threshold} votes`;
  const obstacle = motion.by_mandate ? ", but the mandate has run out" : ", and waits for a senior member or a keeper";
  const detail = [
    carried ? "In effect" : progress,
    !carried && !byHomes && votes >= threshold && obstacle,
    voters && [" · for: ", named(voters.join(", "))],
    objectors && [" · against: ", named(objectors.join(", "))],
  ];
  const withdraw = () => voted(act("withdraw", { motions: [id] }, (plan) => ballot(plan, "Take back your vote")));
  const object = () => voted(act("object", { motions: [id] }, (plan) => ballot(plan, "Object")));
  const wanted = !carried || motion.wanting > 0;
  const tools = yours
    ? button(yours === "for" ? "Take back my vote" : "Take back my objection", withdraw)
    : [button("Object", object), wanted && button("Vote for this", () => voteFor(motion), carried ? "" : "primary")];
  return row("check", named(capital(motion.text)), detail, tools);
}

/** @type {(plan: Ballots, yes: string, ...more: Child[]) => import("./dialogs.js").Question} */
function ballot({ motions }, yes, ...more) {
  const list = (motions ?? []).map(({ text, caution }) => h("li", "", named(capital(text)), caution && hint(caution)));
  return { title: `${yes}?`, body: [h("ul", "effects", list), more], yes };
}

/** @type {(voting: Promise<unknown>) => Promise<void>} */
async function voted(voting) {
  if (!(await voting)) return;
  refresh();
  notify("That has been counted.");
}

/** @type {(motion: Standing) => Promise<void>} */
function voteFor({ kind, id, subject = "" }) {
  if (kind !== expulsion) return voted(vouch(id));
  const describe = (/** @type {Actions["expel"][1]} */ plan) => {
    const laptops = plan.laptops?.length ?? 0;
    const effect = p(
      `Once this is final, their guests can read for ${plan.guest_weeks} more weeks. `,
      `Their files are deleted after ${plan.kept_weeks} weeks.`,
      laptops > 0 && ` It also removes their ${count(laptops, "laptop")}, with other members' files on them.`,
    );
    return { ...ballot(plan, "Vote to expel", effect), grave: true };
  };
  return voted(act("expel", { name: subject }, describe));
}

/** @type {(text: string) => Promise<unknown>} */
function vouch(text) {
  return act("vouch", { text }, (plan) => {
    const namesakes = (plan.newcomers ?? []).flatMap((newcomer) => newcomer.namesakes ?? []);
    const warnings = namesakes.map(({ label }) => problem(`this is not ${label}, who has the same name`));
    const isOnPeople = plan.motions?.some(({ kind }) => !quotaChanges.includes(kind));
    const advice =
      isOnPeople && hint("Anyone may choose any name. Vote only for people you know, once they have told you of this.");
    return ballot(plan, "Give your vote", warnings, advice);
  });
}

/** @type {(store: Store) => Promise<void>} */
export function changeQuota({ quota_bytes, share_bytes }) {
  const gigabytes = h("input", { type: "number", min: "0.001", max: "100000", step: "any" });
  const help = `It is ${size(quota_bytes)} now. Leave this empty to have it follow the cooperative's size.`;
  const advice = hint(
    `If all stored the same, there would be room for ${size(share_bytes)} each. `,
    "A change takes the votes of the keepers of most homes, and deletes nothing.",
  );
  const propose = () => {
    const request = gigabytes.value ? { bytes: Math.round(gigabytes.valueAsNumber * 1e9) } : { automatic: true };
    return act("quota", request, (plan) => ballot(plan, "Give your vote", advice));
  };
  const body = field("GB for each member", gigabytes, help);
  return voted(dialog({ title: "Propose another quota", body, yes: "Continue" }, propose));
}

/** @type {(keeper: string) => Promise<void>} */
function admitHome(keeper) {
  const advice = hint("Laptops in their home will hold members' encrypted files. It must be a home of its own.");
  return voted(act("home/add", { name: keeper }, (plan) => ballot(plan, "Give your vote", advice)));
}

/** @type {() => Promise<void>} */
function addRequest() {
  const request = secretBox();
  const body = field("Their request", request, "Paste what the newcomer has sent you. The other members then see it.");
  return voted(dialog({ title: "Vote for a newcomer", body, yes: "Continue" }, () => vouch(request.value)));
}

/** Shows an invitation, which also serves to set up a device or a laptop.
 * @type {(title: string, steps: Child) => Promise<void>} */
export async function showInvitation(title, steps) {
  const { code, home_only } = await ask("ticket", {});
  const caveat =
    home_only && hint("This computer knows no public address yet, so this works only on your own network.");
  await dialog({ title, body: [p(steps), copyable("The invitation", code), caveat] });
}

/** @type {() => Promise<void>} */
function invite() {
  const steps = ["Send them this. They run ", h("code", "", "keyroute open"), ", choose Join, and send you a request."];
  return showInvitation("Invite somebody", steps);
}
