// The screens of a device that has no node yet.

import { dialog, form, phraseHelp, submit } from "./dialogs.js";
import { button, field, fill, h, hint, later, p, problem, secretBox, sentence } from "./dom.js";
import { icon } from "./icons.js";
import { ask, confirm, plan } from "./node.js";
import { go } from "./places.js";

/** @type {() => HTMLElement} */
export const brand = () => h("p", "brand", h("img", { src: "icon.svg", alt: "" }), "Keyroute");

/** A screen with no menu.
 * @type {(title: string, ...children: Child[]) => HTMLElement} */
export function sheet(title, ...children) {
  return h("main", { className: "sheet stack", tabIndex: -1 }, brand(), h("h1", "", title), children);
}

/** @type {(place: Place) => HTMLElement} */
export function welcomeScreen({ screen }) {
  if (screen === "join") return joinScreen();
  if (screen === "recover") return recoverScreen();
  if (screen === "donate") return donateScreen();
  /** @type {(screen: string, shape: import("./icons.js").Shape, title: string, text: string) => HTMLElement} */
  const way = (screen, shape, title, text) =>
    button([icon(shape), h("span", "", h("strong", "", title), h("span", "hint", text))], () => go({ screen }), "way");
  return sheet(
    "Welcome",
    p("Keyroute keeps your files on laptops in your neighbours' homes. They are encrypted, so only you can read them."),
    way("join", "person", "Join", "I am new, and have an invitation."),
    way("recover", "key", "Get my files on this computer", "I am a member, and have my recovery phrase."),
    way("donate", "laptop", "Donate this laptop", "It will store the members' encrypted files."),
  );
}

/** A node that is set up starts at once, unless its phrase may have been mistyped.
 * @type {() => HTMLElement} */
export function stoppedScreen() {
  const choose = async () => {
    if (!(await ask("setup/unproven", {}))) return start();
    const again = button("Type the phrase again", () => turnTo(recoverScreen()), "primary");
    const anyway = button("Go on anyway", () => turnTo(startScreen()));
    return [p(unprovenPhrase), h("div", "tools", again, anyway)];
  };
  return sheet("Setting this computer up", later(choose));
}

export const unprovenPhrase =
  "The cooperative has not recognised your phrase yet. It may be out of reach, or a word may be wrong.";

/** @type {() => Promise<Child>} */
async function start() {
  await ask("start", {});
  return p("Keyroute has started.");
}

/** @type {() => HTMLElement} */
function startScreen() {
  return sheet("This computer is set up", later(start));
}

/** Puts another sheet in place of the present one.
 * @type {(next: HTMLElement) => void} */
function turnTo(next) {
  document.querySelector("main")?.replaceWith(next);
  (next.querySelector("input") ?? next).focus();
}

/** The fields that every set-up has.
 * @type {(servesS3: boolean) => {invitation: HTMLTextAreaElement, more: HTMLElement, request: () => SetupRequest}} */
function commonFields(servesS3) {
  const invitation = Object.assign(secretBox(), { autofocus: true });
  const device = h("input", "");
  const listen = h("input", { placeholder: servesS3 ? ":7474" : ":7475" });
  const s3 = h("input", { placeholder: "127.0.0.1:7476" });
  const fields = [
    field("This computer's name", device, "Leave it empty to use the name that it has."),
    field("Network address", listen, "Change this only if Keyroute runs here twice."),
    servesS3 && field("Address for applications", s3),
  ];
  return {
    invitation,
    more: h("details", "", h("summary", "", "More settings"), h("div", "stack", fields)),
    request: () => ({
      text: invitation.value,
      device: device.value.trim(),
      listen: listen.value,
      s3: s3.value,
      starts: true,
    }),
  };
}

/** @type {(label: string) => Child} */
const backOr = (label) => [button("Back", () => go({ screen: "welcome" })), submit(label)];

/** Is set in the tab from when a phrase is shown until its owner has joined. Going back forgets the phrase. */
const wordsShown = "words shown";
const otherWords = "these are not the words that you were shown before. Those open nothing, so throw that paper away";

/** @type {() => HTMLElement} */
function joinScreen() {
  const { invitation, more, request } = commonFields(true);
  const name = h("input", { required: true, autocomplete: "name", pattern: ".*\\S.*" });
  const body = [
    field("Your invitation", invitation, "Paste the whole message that a member has sent you."),
    field("Your name", name, "The one that the other members know you by."),
    more,
  ];
  const next = async () => {
    const asked = { ...request(), name: name.value.trim() };
    const { digest, phrase = "" } = await plan("setup/join", asked);
    const join = async () => {
      await confirm("setup/join", asked, digest, phrase);
      sessionStorage.removeItem(wordsShown);
      turnTo(startScreen());
    };
    if (!phrase) return join();
    const screen = phraseScreen(phrase.split(" "), join);
    if (sessionStorage.getItem(wordsShown)) screen.querySelector("h1")?.after(problem(otherWords));
    sessionStorage.setItem(wordsShown, "yes");
    turnTo(screen);
  };
  return sheet("Join", form(body, backOr("Continue"), next));
}

/** @type {(words: string[], join: () => Promise<void>) => HTMLElement} */
function phraseScreen(words, join) {
  const list = h("ol", { className: "card phrase", translate: false }); // a translator would be sent the words
  fill(list, ...words.map((word) => h("li", "", word)));
  const body = [
    p("Write these 24 words on paper, in order, and keep the paper somewhere safe."),
    list,
    p("If you lose this computer, they are the ", h("strong", "", "only way back to your files"), "."),
    hint("They are never shown again, and nobody can reset them. Anyone who has them can read your files."),
    hint("If you go back, reload or close this page before you have joined, they open nothing, and you get others."),
  ];
  const next = () => turnTo(checkScreen(words, join));
  return sheet("Your recovery phrase", form(body, submit("I have written them down"), next));
}

/** Asks for one word from each quarter of the phrase.
 * @type {(words: string[], join: () => Promise<void>) => HTMLElement} */
function checkScreen(words, join) {
  const quarter = words.length / 4;
  const asked = [0, 1, 2, 3].map((i) => ({
    at: Math.floor((i + Math.random()) * quarter),
    input: h("input", { required: true, spellcheck: false, autocomplete: "off", autocapitalize: "none" }),
  }));
  const check = () => {
    const wrong = asked.find(({ at, input }) => input.value.trim().toLowerCase() !== words[at]);
    if (wrong) throw new Error(`word ${wrong.at + 1} is not right. Look at the words again, and check your paper`);
    return join();
  };
  const fields = asked.map(({ at, input }) => field(`Word ${at + 1}`, input));
  const body = [p("Type these four words from your paper."), h("div", "pairs", fields)];
  const again = button("Show the words again", () => turnTo(phraseScreen(words, join)));
  return sheet("Check your paper", form(body, [again, submit("Join")], check));
}

/** @type {() => HTMLElement} */
function recoverScreen() {
  const { invitation, more, request } = commonFields(true);
  const phrase = secretBox();
  const body = [
    field("An invitation", invitation, "Any member can send you one. It only says where the cooperative is."),
    field("Your recovery phrase", phrase, phraseHelp),
    more,
  ];
  const recover = async () => {
    const asked = request();
    const { digest } = await plan("setup/recover", asked);
    const { result } = await confirm("setup/recover", asked, digest, phrase.value);
    if (!result.unreached || (await startsAnyway(result.unreached))) turnTo(startScreen());
  };
  return sheet("Get your files on this computer", form(body, backOr("Continue"), recover));
}

/** @type {(why: string) => Promise<boolean | undefined>} */
function startsAnyway(why) {
  const body = [
    p(sentence(why)),
    p("A word of your phrase may be wrong. Choose Cancel to compare it with your paper."),
    hint("If you go on, and your files do not open once it is reached, choose Devices, and then Change my keys."),
  ];
  return dialog({ title: "The cooperative has not been reached", body, yes: "Go on anyway" }, async () => true);
}

/** @type {() => HTMLElement} */
function donateScreen() {
  const { invitation, more, request } = commonFields(false);
  const gigabytes = h("input", { type: "number", required: true, min: "1", value: "100" });
  const body = [
    field("An invitation", invitation, "It must come from the member in whose home this laptop will stay."),
    field("Space to give, in GB", gigabytes),
    more,
  ];
  const donate = async () => {
    const asked = { ...request(), gift: { capacity: gigabytes.valueAsNumber * 1e9 } };
    const { digest } = await plan("setup/donate", asked);
    await confirm("setup/donate", asked, digest);
    turnTo(startScreen());
  };
  return sheet("Donate this laptop", form(body, backOr("Donate"), donate));
}

// A reload draws other words, and those on the paper would then open nothing.
addEventListener("beforeunload", (event) => {
  if (document.querySelector(".phrase, .pairs")) event.preventDefault();
});
