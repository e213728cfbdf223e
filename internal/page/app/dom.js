// Builds elements. A string always becomes text, so no name can ever be taken for markup.

import { icon } from "./icons.js";

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string | Partial<HTMLElementTagNameMap[Tag]>} properties or only its classes
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function h(tag, properties, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, typeof properties === "string" ? { className: properties } : properties);
  fill(element, children);
  return element;
}

/** @type {(child: Child) => (Node | string)[]} */
function flatten(child) {
  if (Array.isArray(child)) return child.flatMap(flatten);
  return child ? [child] : [];
}

/** @type {(element: Element, ...children: Child[]) => void} */
export function fill(element, ...children) {
  element.replaceChildren(...flatten(children));
}

/** @type {(...children: Child[]) => HTMLElement} */
export const p = (...children) => h("p", "", children);

/** @type {(...children: Child[]) => HTMLElement} */
export const hint = (...children) => h("p", "hint", children);

/** These would show a name that ends in "gpj.exe" as one that ends in "exe.jpg". */
const overrides = /[\u202d\u202e]/g;

/** Somebody's choice of name, which must not change the direction of the text around it.
 * @type {(name: string) => HTMLElement} */
export const named = (name) => h("bdi", "name", name.replace(overrides, "\ufffd"));

/** The node's texts name commands. These have a button too. */
const buttons = [
  ["keyroute device revoke", "Revoke"],
  ["keyroute device rekey", "Change my keys"],
];

/** @type {(command: string) => Child} */
function commandOrButton(command) {
  const label = buttons.find(([start = ""]) => command.startsWith(start))?.[1];
  return [h("code", "", command), label && ` (or choose “${label}” under Devices, on your own computer)`];
}

/** One of the node's texts, as a sentence.
 * @type {(text: string) => Child[]} */
export function sentence(text) {
  const ended = /[.!?]$/.test(text) ? text : `${text}.`;
  const parts = (ended.charAt(0).toUpperCase() + ended.slice(1)).split("`");
  return parts.map((part, i) => (i % 2 ? commandOrButton(part) : part));
}

/** @type {(error: unknown) => string} */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));

/** @type {(error: unknown) => HTMLElement} */
export const problem = (error) => h("p", { className: "problem", role: "alert" }, sentence(messageOf(error)));

/** Tells of something that has happened. A failure stays until it is dismissed, or the member goes to another screen.
 * @type {(text: Child, failed?: boolean) => void} */
export function notify(text, failed = false) {
  const notice = h("div", failed ? "notice failed" : "notice", p(text));
  notice.append(iconButton("close", "Dismiss", () => notice.remove()));
  for (const old of document.querySelectorAll(".notice")) {
    if (!old.matches(".failed") || old.textContent === notice.textContent) old.remove();
  }
  document.getElementById("notices")?.append(notice);
  if (!failed) setTimeout(() => notice.remove(), 6000);
}

/** @type {() => void} */
export function dismissNotices() {
  for (const notice of document.querySelectorAll(".notice")) notice.remove();
}

/** Runs what a member has asked for, and tells them if it fails.
 * @type {(work: () => unknown) => Promise<void>} */
export async function attempt(work) {
  try {
    await work();
  } catch (error) {
    const open = Array.from(document.querySelectorAll("dialog[open]")).at(-1); // which would hide a notice
    open?.querySelector(":scope > .problem")?.remove();
    if (open) open.append(problem(error));
    else notify(sentence(messageOf(error)), true);
  }
}

/** A button that ignores clicks while its work goes on. It keeps the focus meanwhile, as a disabled one would not.
 * @type {(label: Child, work: () => unknown, classes?: string) => HTMLButtonElement} */
export function button(label, work, classes = "") {
  const element = h("button", { type: "button", className: classes }, label);
  element.onclick = async () => {
    if (element.ariaBusy) return;
    element.ariaBusy = "true";
    await attempt(work);
    element.ariaBusy = null;
  };
  return element;
}

/** @type {(shape: import("./icons.js").Shape, label: string, work: () => unknown) => HTMLButtonElement} */
export function iconButton(shape, label, work) {
  return Object.assign(button(icon(shape), work, "icon"), { ariaLabel: label, title: label });
}

/** @type {(label: string, control: HTMLElement, help?: Child) => HTMLElement} */
export const field = (label, control, help) => h("label", "field", h("span", "", label), control, help && hint(help));

/** A box for a code or a phrase. Some spelling checkers would send its text to their makers.
 * @type {() => HTMLTextAreaElement} */
export function secretBox() {
  return h("textarea", { required: true, rows: 4, spellcheck: false, autocomplete: "off", autocapitalize: "none" });
}

/** Each option is a value and its label.
 * @type {(options: string[][]) => HTMLSelectElement} */
export function choice(options) {
  return h("select", "", ...options.map(([value, label]) => h("option", { value }, label)));
}

/** @type {(label: string, text: string) => HTMLElement} */
export function copyable(label, text) {
  const copy = button("Copy", async () => {
    await navigator.clipboard.writeText(text);
    fill(copy, "Copied");
  });
  return h("div", "field", h("span", "", label), h("div", "copyable", h("code", { translate: false }, text), copy));
}

/** @type {(title: Child, ...tools: Child[]) => HTMLElement} */
export const heading = (title, ...tools) => h("header", "heading", h("h1", "", title), h("div", "tools", tools));

/** @type {(title: Child, ...children: Child[]) => HTMLElement} */
export const section = (title, ...children) => h("section", "stack", h("h2", "", title), children);

/** @type {(shape: import("./icons.js").Shape, title: Child, detail: Child, ...tools: Child[]) => HTMLElement} */
export function row(shape, title, detail, ...tools) {
  return h("li", "row", icon(shape), h("div", "about", p(title), detail && hint(detail)), h("div", "tools", tools));
}

/** @type {(items: HTMLElement[], ifNone: string) => HTMLElement} */
export const rows = (items, ifNone) => (items.length ? h("ul", "card rows", items) : h("p", "card none", ifNone));

/** A part of a screen that takes a while to fetch. After a failure it offers to try again.
 * @type {(load: () => Promise<Child>) => HTMLElement} */
export function later(load) {
  const part = h("div", "stack");
  const run = async () => {
    fill(part, h("p", "loading", "Loading…"));
    try {
      fill(part, await load());
    } catch (error) {
      fill(part, problem(error), p(button("Try again", run)));
    }
  };
  run();
  return part;
}
