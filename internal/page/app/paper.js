// The member's paper: checking it, and splitting it into three sheets.

import { act, showModal } from "./dialogs.js";
import { button, fill, h, hint, named, notify, p, section } from "./dom.js";
import { icon } from "./icons.js";

const days = new Intl.DateTimeFormat(undefined, { dateStyle: "long" });

/** @type {() => HTMLElement} */
export function paperSection() {
  const about = hint("It is the only way back to your files. Three sheets, kept apart, outlast the loss of any one.");
  const tools = h("div", "tools", button("Check my paper", checkPaper), button("Make three sheets", makeSheets));
  return section("Your recovery phrase", about, tools);
}

/** Is empty until a year has passed. */
export const paperBanner = h("div", "trouble");

/** @type {(isDue: boolean) => void} */
export function askForPaper(isDue) {
  const isWanted = isDue && !sessionStorage.getItem("paper later");
  if (isWanted === paperBanner.hasChildNodes()) return;
  const later = () => {
    sessionStorage.setItem("paper later", "yes");
    askForPaper(false);
  };
  const text = p("Do you still have your recovery phrase? Once a year, it is worth finding the paper.");
  const tools = h("div", "tools", button("Not now", later), button("Check my paper", checkPaper, "primary"));
  fill(paperBanner, isWanted && h("div", "card padded question", text, tools));
}

/** @type {() => Promise<void>} */
async function checkPaper() {
  const ifLost = [
    p("Nobody can tell you the phrase again. Your files open for as long as one of your computers works."),
    p("Download them now. Then join again as a new member, who gets a new phrase, and add them there."),
  ];
  const body = [
    p("Type it from the paper itself, and not from memory."),
    h("details", "", h("summary", "", "I cannot find it"), h("div", "stack", ifLost)),
  ];
  if (!(await act("phrase/check", {}, () => ({ title: "Check your paper", body, yes: "Check it" })))) return;
  askForPaper(false);
  notify("That is right. Put the paper back in its safe place.");
}

/** @type {() => Promise<void>} */
async function makeSheets() {
  let owner = "";
  const done = await act("phrase/sheets", {}, ({ member }) => {
    owner = member.name;
    const body = [
      p("Any two of the sheets stand for your phrase. One alone tells nothing."),
      p("Keep one, and give the others to two people whom you trust. Together they can open all your files, for good."),
    ];
    return { title: "Make three sheets", body, yes: "Make them" };
  });
  if (!done) return;
  askForPaper(false);
  const element = h("dialog", { className: "sheets", ariaLabel: "Your three sheets" });
  const advice =
    "Print on one side only, with a printer of your own, or copy them by hand. Do not save or photograph them.";
  const tools = [button("Close", () => element.close()), button("Print", () => print(), "primary")];
  const top = h("div", "stack unprinted", h("h2", "", "Your three sheets"), hint(advice), h("div", "tools", tools));
  fill(element, top, ...done.result.map((words, i) => printable(words, i + 1, owner)));
  await showModal(element);
}

/** @type {(words: string, number: number, owner: string) => HTMLElement} */
function printable(words, number, owner) {
  const list = h("ol", { className: "card phrase", translate: false }); // a translator would be sent the words
  fill(list, ...words.split(" ").map((word) => h("li", "", word)));
  return h(
    "article",
    "stack",
    h("h2", "", icon("key"), ` Recovery sheet ${number} of 3`),
    p("For the Keyroute files of ", named(owner), `. Made on ${days.format(new Date())}.`),
    list,
    hint("Keep this safe, and apart from the other two. By itself it opens nothing."),
    hint(
      "To use it, get a second sheet of the same day. Open Keyroute, and choose “Get my files on this computer”. ",
      "In place of the recovery phrase, type the 27 words of one sheet in the order of their numbers, and then those of the other.",
    ),
  );
}
