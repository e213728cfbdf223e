// Groups, whose buckets several managers look after.

import { act, dialog } from "./dialogs.js";
import { button, field, h, hint, named, notify, p, problem, row, rows, section } from "./dom.js";
import { confirmGuestsOf } from "./guests.js";
import { icon } from "./icons.js";
import { searchable } from "./lists.js";
import { People } from "./people.js";
import { refresh } from "./places.js";
import { isAdmitted } from "./sharing.js";
import { count, size } from "./words.js";

/** The page is loaded anew, so that no upload or remembered tile can stray into another owner's bucket of the same name.
 * With no key it goes back to the member's own files.
 * @type {(key?: string) => void} */
export const actFor = (key) => location.assign(key ? `?group=${key}` : location.pathname);

/** @type {(people: Person[]) => Child} */
const namesOf = (people) => people.map(({ label }, i) => [i > 0 && ", ", named(label)]);

/** Is empty for a member who manages none.
 * @type {(groups: ManagedGroup[]) => Child} */
export function groupsShelf(groups) {
  const open = (/** @type {ManagedGroup} */ { key, name, managers }) => {
    const who = h("span", "hint", "Managed by ", named(managers.map((manager) => manager.name).join(", ")));
    return button([icon("people"), h("span", "", named(name), who)], () => actFor(key), "bucket");
  };
  const own = groups.filter(({ yours, expelled }) => yours && !expelled);
  return own.length > 0 && section("Your groups", h("div", "shelf", own.map(open)));
}

/** @type {(all: Groups, members: Member[]) => HTMLElement} */
export function groupsSection({ groups, proposals }, members) {
  const others = members.filter((member) => !member.you && isAdmitted(member));
  const listed = groups.filter(({ expelled }) => !expelled).sort((a, b) => Number(b.yours) - Number(a.yours));
  const none = "A group keeps buckets for a choir or a family. It has several managers, and so outlives any one.";
  const draw = (/** @type {ManagedGroup} */ group) => groupRow(group, others, members);
  return section(
    "Groups",
    proposals.length > 0 && rows(proposals.map(proposalRow), ""),
    searchable(listed, ({ name }) => name, draw, none),
    h(
      "div",
      "tools",
      button("Found a group", () => found(others)),
    ),
  );
}

/** @type {(group: ManagedGroup, others: Member[], members: Member[]) => HTMLElement} */
function groupRow(group, others, members) {
  const you = members.find((member) => member.you)?.key;
  const tools = group.yours && [
    button("Change managers", () => changeManagers(group, others, you)),
    button("Renew keys", () => renew(group)),
    button("Ask for more space", () => changeShares(group)),
  ];
  return row("people", named(group.label), [`May store ${size(group.quota)} · `, namesOf(group.managers)], tools);
}

/** @type {(proposal: Proposal) => HTMLElement} */
function proposalRow({ id, text, author, awaited, managers, waits_for_you }) {
  const lacking = [
    awaited && namesOf(awaited),
    awaited && managers > 0 && ", and ",
    managers > 0 && count(managers, "more manager"),
  ];
  const state = awaited || managers > 0 ? ["Waits for ", lacking] : "Waits for the members' votes";
  const sign = () => carriedOut(act("group/sign", { name: id }, (plan) => describeTerm(plan, "Sign")));
  return row(
    "check",
    [named(author.name), " proposes to ", named(text)],
    state,
    waits_for_you && button("Sign", sign, "primary"),
  );
}

/** @type {(plan: TermPlan, yes: string) => import("./dialogs.js").Question} */
function describeTerm({ group, founding, managers, leaving, forgetter }, yes) {
  const next = founding
    ? "Once each manager has signed, the members vote for the group as for a newcomer."
    : "That takes effect once most of the present managers and each new one have signed.";
  const body = [
    p("It is to be managed by ", namesOf(managers), ". Each of them can read, share and delete all of its files."),
    leaving &&
      p(namesOf(leaving), " will no longer manage it or be its guest, and cannot read what is stored afterwards."),
    forgetter &&
      problem(
        `until the next change, ${forgetter.label} can also erase its deleted files for good, so that Undo cannot bring them back`,
      ),
    hint(next),
  ];
  return { title: [founding ? "Found " : "Change the managers of ", named(group.label), "?"], body, yes };
}

/** @type {(acting: Promise<Done<GroupNews> | undefined>) => Promise<void>} */
async function carriedOut(acting) {
  const news = (await acting)?.result;
  if (!news) return;
  refresh();
  if (news.exposed) notify(`${news.exposed}.`, true);
  notify(news.waiting ? "You have signed. The others get a notice." : "That is in force.");
  if (news.new_keys) await confirmGuestsOf(news.group);
}

/** @type {(others: Member[]) => Promise<void>} */
function found(others) {
  const name = h("input", { required: true, placeholder: "Choir" });
  const who = new People("Its other managers", others);
  const body = [field("Its name", name), who.element, hint("Choose two or more, who will manage it with you.")];
  const propose = () => {
    const request = { name: name.value.trim(), managers: who.all().map(({ key }) => key) };
    return act("group/found", request, (plan) => describeTerm(plan, "Propose it"));
  };
  return carriedOut(dialog({ title: "Found a group", body, yes: "Continue" }, propose));
}

/** @type {(group: ManagedGroup, others: Member[], you?: string) => Promise<void>} */
function changeManagers({ key, label, managers }, others, you) {
  const isManager = (/** @type {Person} */ one) => managers.some((manager) => manager.key === one.key);
  const leavers = managers
    .filter((manager) => manager.key !== you)
    .map((manager) => ({ manager, box: h("input", { type: "checkbox" }) }));
  const who = new People(
    "New managers",
    others.filter((other) => !isManager(other)),
  );
  const body = [
    leavers.map(({ manager, box }) => h("label", "option", box, h("span", "", "Remove ", named(manager.label)))),
    who.element,
    hint("A group has from three to nine managers. To go yourself, ask another to propose that."),
  ];
  const propose = () => {
    const remove = leavers.filter(({ box }) => box.checked).map(({ manager }) => manager.key);
    const request = { group: key, remove, add: who.all().map((one) => one.key) };
    return act("group/managers", request, (plan) => describeTerm(plan, "Propose it"));
  };
  return carriedOut(dialog({ title: ["Managers of ", named(label)], body, yes: "Continue" }, propose));
}

/** @type {(group: ManagedGroup) => Promise<void>} */
function renew({ key, label }) {
  const body = p(
    "All its managers' computers get new keys, and you then confirm its guests. Its files stay as they are.",
  );
  return carriedOut(
    act("group/renew", { name: key }, () => ({
      title: ["Renew the keys of ", named(label), "?"],
      body,
      yes: "Renew them",
    })),
  );
}

/** @type {(group: ManagedGroup) => Promise<void>} */
async function changeShares({ key, shares, quota }) {
  const number = h("input", { type: "number", min: "1", max: "20", required: true, value: String(shares + 1) });
  const body = field(
    "As much as how many members?",
    number,
    `It has as much as ${shares} now, which is ${size(quota)}.`,
  );
  const propose = () =>
    act("group/quota", { group: key, shares: number.valueAsNumber }, ({ to }) => ({
      title: "Give your vote?",
      body: p(`The group could then store ${size(to)}. The senior members decide, and they get a notice.`),
      yes: "Give your vote",
    }));
  if (!(await dialog({ title: "The group's space", body, yes: "Continue" }, propose))) return;
  refresh();
  notify("That has been counted.");
}
