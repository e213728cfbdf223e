// The votes on releases, and the owner's consent to the one that is chosen.

import { act, actAtOnce, dialog } from "./dialogs.js";
import { button, copyable, field, later, notify, p, row, rows, secretBox, section, sentence } from "./dom.js";
import { ask } from "./node.js";
import { refresh } from "./places.js";

/** @type {(signal: AbortSignal) => HTMLElement} */
export function upgradeSection(signal) {
  const content = later(async () => {
    const now = await ask("upgrade", {}, signal);
    const proposed = (now.releases ?? []).filter((release) => release.version !== now.running || release.mine);
    return [
      p(`This computer runs Keyroute ${now.running}.`, now.follows && " It follows the members' vote."),
      now.advice && p(sentence(now.advice)),
      now.due && !now.agreed && p(button("Install the new release", install, "primary")),
      proposed.length > 0 && rows(proposed.map(releaseRow), ""),
      now.laptop && p(now.follows ? button("Stop following the vote", unfollow) : button("Follow the vote", follow)),
    ];
  });
  return section("Upgrades", content);
}

/** @type {(release: ReleaseVotes) => HTMLElement} */
function releaseRow(release) {
  const standing = release.carried ? "Carried" : `The keepers of ${release.homes} of ${release.needed} homes agree`;
  const tool = release.mine ? button("Take my vote back", () => withdraw(release)) : button("Vote for it", vote);
  const detail = `${standing} · ${release.hash.slice(0, 8)}`;
  return row("people", `Keyroute ${release.version}`, detail, release.may_vote && tool);
}

/** The member brings the hash. A vote for whatever the page shows would check nothing.
 * @type {() => Promise<void>} */
async function vote() {
  const hash = secretBox();
  const help = "Get it by rebuilding the release, or from somebody whom you trust.";
  const cast = () =>
    act("upgrade/vote", { hash: hash.value }, ({ release }) => ({
      title: `Vote for Keyroute ${release.version}?`,
      body: p("If the keepers of most homes agree, the laptops that follow the vote will run it."),
      yes: "Vote",
    }));
  const question = { title: "Vote for a release", body: field("The release's hash", hash, help), yes: "Continue" };
  if (await dialog(question, cast)) refresh();
}

/** @type {(release: Release) => Promise<void>} */
async function withdraw({ hash }) {
  await actAtOnce("upgrade/vote", { hash, withdraw: true });
  refresh();
}

/** @type {() => Promise<void>} */
async function install() {
  const done = await act("upgrade/install", {}, ({ to, laptop }) => {
    const when = laptop
      ? "Keyroute restarts when the other laptops can do without this one."
      : "Keyroute restarts soon after it has fetched that. A long transfer may break off.";
    const body = [p(when, " If the new release fails, the old one comes back."), copyable("Its hash", to.hash)];
    return { title: `Let this computer run Keyroute ${to.version}?`, body, yes: "Install it" };
  });
  if (!done) return;
  refresh();
  notify("This page ends when Keyroute restarts. Open it again then.");
}

/** @type {() => Promise<void>} */
async function follow() {
  const body = p("This laptop will run every release that the keepers of most homes vote for, without asking you.");
  const question = { title: "Follow the vote?", body, yes: "Follow it" };
  if (await act("upgrade/follow", { follow: true }, () => question)) refresh();
}

/** @type {() => Promise<void>} */
async function unfollow() {
  await actAtOnce("upgrade/follow", { follow: false });
  refresh();
}
