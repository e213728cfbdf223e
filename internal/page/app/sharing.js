// Shares a bucket with members, and shows the buckets that others offer.

import { act, actAtOnce, dialog, form, showModal, submit } from "./dialogs.js";
import { button, choice, field, fill, h, hint, later, named, notify, p, row, rows, section } from "./dom.js";
import { searchable } from "./lists.js";
import { ask } from "./node.js";
import { People } from "./people.js";
import { follow, go, refresh } from "./places.js";
import { prepareForGuests } from "./preparing.js";

/** @type {(member: Member) => boolean} */
export const isAdmitted = ({ standing }) => !["left", "expelled", "not admitted"].includes(standing);

/** @type {(access: Access) => Child} */
export const guestOf = ({ member }) => (member ? named(member.label) : "Every member who has its code");

/** @type {(access: {write: boolean}) => string} */
export const rightsOf = ({ write }) => (write ? "look, add and delete" : "look and download");

/** @type {(bucket: string) => Promise<void>} */
export async function share(bucket) {
  const others = (await ask("members", {})).members.filter((member) => !member.you && isAdmitted(member));
  const who = new People("With", others);
  const rights = choice([
    ["", "Look and download"],
    ["write", "Look, add and delete"],
  ]);
  const guests = h("div", { role: "status" });
  const list = () => fill(guests, guestList(bucket, list));
  const grant = async () => {
    const members = who.all().map(({ key }) => key);
    if (members.length === 0) throw new Error("choose at least one member");
    const whom = members.length === 1 ? { member: members[0] } : { members };
    await actAtOnce("share", { bucket, ...whom, write: rights.value === "write" });
    who.clear();
    prepareForGuests(bucket);
    list();
  };
  const element = h("dialog", { ariaLabel: "Share" });
  const body = [
    h("h2", "", "Share ", named(bucket)),
    who.element,
    field("They may", rights, "They get a notice, and accept it on their page. Only members can be given access."),
  ];
  const buttons = [button("Close", () => element.close()), submit("Share")];
  fill(element, h("div", "stack", form(body, buttons, grant), section("Who has access", guests)));
  list();
  await showModal(element);
}

/** @type {(bucket: string, changed: () => void) => HTMLElement} */
function guestList(bucket, changed) {
  const end = async (/** @type {Access} */ access) => {
    await act("unshare", { bucket, member: access.member?.key, all: access.all }, (plan) => ({
      title: "End this access?",
      body: [
        p(guestOf(plan), " can no longer open ", named(bucket), ". They keep what they have downloaded."),
        plan.still_all && hint("The bucket is also shared with everyone who has its code. End that too."),
      ],
      yes: "End it",
      grave: true,
    }));
    changed();
  };
  const draw = (/** @type {Access} */ access) => {
    const ending = button("End access", () => end(access));
    return row("person", guestOf(access), `May ${rightsOf(access)}`, ending);
  };
  const nameOf = (/** @type {Access} */ { member }) => member?.label ?? "";
  return later(async () => searchable((await ask("access", { bucket })) ?? [], nameOf, draw, "Only you."));
}

/** @type {(offer: Offer) => HTMLElement} */
function offerRow(offer) {
  const text = offer.code;
  const accept = async () => go({ screen: "files", bucket: await actAtOnce("accept", { text }) });
  const decline = async () => {
    const question = { title: "Decline this bucket?", body: p("It comes back if it is shared again."), yes: "Decline" };
    if (!(await dialog(question, () => ask("offers/decline", { text })))) return;
    refresh();
    notify("Declined.");
  };
  const title = [named(offer.owner.label), " shares ", h("strong", "", named(offer.bucket)), " with you"];
  const answers = [button("No thanks", decline), button("Accept", accept, "primary")];
  return row("people", title, `You may ${rightsOf(offer)}`, answers);
}

/** Is empty while nothing is on offer.
 * @type {(signal: AbortSignal) => HTMLElement} */
export function offers(signal) {
  const list = h("div", { role: "status" });
  const fetchAll = async () => (await ask("offers", {}, signal)) ?? [];
  const draw = (/** @type {Offer[]} */ all) => fill(list, all.length > 0 && rows(all.map(offerRow), ""));
  const watch = async () => {
    const first = await fetchAll().catch(() => []); // the list of buckets tells of an outage
    draw(first);
    await follow(first, fetchAll, draw, signal, 10);
  };
  watch();
  return list;
}
