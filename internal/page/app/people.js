// A field for choosing some members, by name or by a list that has been saved.

import { dialog } from "./dialogs.js";
import { button, field, fill, h, hint, iconButton, named, p } from "./dom.js";
import { icon } from "./icons.js";
import { ask } from "./node.js";
import { byName, folded } from "./words.js";

/** How many members are suggested at once. */
const suggested = 5;

export class People {
  /** @type {Map<string, Person>} */
  #chosen = new Map();
  /** @type {List[]} */
  #lists = [];
  /** The list that was chosen last, whose name a saving suggests. */
  #lastList = "";
  #input = h("input", { placeholder: "Type a name", autocomplete: "off", spellcheck: false });
  #chips = h("div", "chips");
  #suggestions = h("div", "suggestions");
  #members;

  /** @param {string} label @param {Person[]} members */
  constructor(label, members) {
    this.#members = members.toSorted((a, b) => byName(a.label, b.label));
    this.element = h("div", "stack people", field(label, this.#input), this.#suggestions, this.#chips);
    this.#input.oninput = () => this.#suggest();
    this.#input.onkeydown = (event) => {
      if (event.key === "Enter" && this.#input.value) this.#suggestions.querySelector("button")?.click();
    };
    // Sharing cannot be taken back for what has been seen, so one Enter too many must not do it.
    this.#input.onkeypress = (event) => event.key !== "Enter";
    this.#suggest();
    this.#loadLists().catch(() => null); // names can still be typed
  }

  /** Whoever is chosen, or named in full in the field. It fails if the field names nobody.
   * @returns {Person[]} */
  all() {
    const typed = this.#named();
    if (!typed) throw new Error("choose each name from those that appear as you type");
    return [...new Map([...this.#chosen, ...typed.map((one) => /** @type {const} */ ([one.key, one]))]).values()];
  }

  /** @returns {void} */
  clear() {
    this.#chosen.clear();
    this.#add([]);
  }

  /** @returns {Promise<void>} */
  async #loadLists() {
    this.#lists = await ask("lists", {});
    this.#suggest();
  }

  /** Several names can be pasted, with commas between them. Each must be just one member's.
   * @returns {Person[] | undefined} */
  #named() {
    const text = this.#input.value.trim();
    const called = (/** @type {string} */ typed) =>
      this.#members.filter(({ name, label }) => [name, label].includes(typed.normalize()));
    const names = called(text).length > 0 ? [text] : text.split(/\s*[,;]\s*/).filter(Boolean);
    const found = names.map(called);
    return found.every((matches) => matches.length === 1) ? found.flat() : undefined;
  }

  /** @returns {void} */
  #suggest() {
    const text = folded(this.#input.value.trim());
    const pasted = this.#named() ?? [];
    const members = this.#members.filter(({ key, label }) => !this.#chosen.has(key) && folded(label).includes(text));
    members.sort((a, b) => Number(folded(b.label).startsWith(text)) - Number(folded(a.label).startsWith(text)));
    const person = (/** @type {Person} */ one) => button([icon("person"), named(one.label)], () => this.#add([one]));
    const showsMembers = text !== "" || this.#members.length <= suggested;
    fill(
      this.#suggestions,
      pasted.length > 1 && button([icon("people"), `These ${pasted.length} members`], () => this.#add(pasted)),
      this.#lists.filter(({ name }) => folded(name).includes(text)).map((list) => this.#listRow(list)),
      showsMembers && members.slice(0, suggested).map(person),
    );
    if (text && !this.#suggestions.hasChildNodes()) fill(this.#suggestions, hint("No other member has that name."));
  }

  /** @param {List} list @returns {HTMLElement} */
  #listRow({ name, members }) {
    const choose = () => {
      this.#lastList = name;
      this.#add(members);
    };
    const remove = async () => {
      const body = p("Nobody loses access to anything.");
      const question = { title: ["Remove the list ", named(name), "?"], body, yes: "Remove" };
      await dialog(question, () => ask("lists/save", { name, members: [] }));
      await this.#loadLists();
    };
    const label = [icon("people"), named(name), h("span", "hint", String(members.length))];
    const chooser = Object.assign(button(label, choose), { ariaLabel: name });
    return h("span", "saved", chooser, iconButton("close", `Remove the list ${name}`, remove));
  }

  /** @param {Person[]} people @returns {void} */
  #add(people) {
    for (const one of people) this.#chosen.set(one.key, one);
    this.#input.value = "";
    this.#drawChips();
    this.#input.focus();
  }

  /** @returns {void} */
  #drawChips() {
    const chip = (/** @type {Person} */ { key, label }) => {
      const drop = () => this.#chosen.delete(key) && this.#drawChips();
      return Object.assign(button([named(label), icon("close")], drop, "chip"), { ariaLabel: `Leave ${label} out` });
    };
    const saving = this.#chosen.size > 1 && button("Save as a list", () => this.#save(), "link");
    fill(this.#chips, [...this.#chosen.values()].map(chip), saving);
    this.#suggest();
  }

  /** @returns {Promise<void>} */
  async #save() {
    const name = h("input", { required: true, placeholder: "Choir", value: this.#lastList });
    const body = field(
      "Its name",
      name,
      "It replaces any list of that name. Buckets that you have shared stay as they are.",
    );
    const members = [...this.#chosen.keys()];
    const question = { title: `Save these ${members.length} as a list`, body, yes: "Save" };
    await dialog(question, () => ask("lists/save", { name: name.value, members }));
    await this.#loadLists();
  }
}
