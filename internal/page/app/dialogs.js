// Questions for the member, and the two steps of every action: its plan, and their word.

import { button, field, fill, h, hint, messageOf, notify, problem, secretBox, sentence } from "./dom.js";
import { confirm, confirmJob, plan } from "./node.js";
import { noteUnfinished } from "./unfinished.js";
import { count } from "./words.js";

/** @typedef {{title: Child, body?: Child, yes?: string, grave?: boolean}} Question */

export const phraseHelp =
  "Its 24 words in order, or the words of two of your three sheets. They stay on this computer, and are not stored.";

/** A form that shows its own failure, and takes no second answer while it works on one.
 * @type {(body: Child, buttons: Child, work: () => unknown) => HTMLFormElement} */
export function form(body, buttons, work) {
  const failure = h("div", "");
  const element = h("form", "stack", body, failure, h("div", "tools answers", buttons));
  element.onsubmit = async (event) => {
    event.preventDefault();
    if (element.ariaBusy) return;
    element.ariaBusy = "true";
    fill(failure);
    try {
      await work();
    } catch (error) {
      if (element.isConnected) fill(failure, problem(error));
      else notify(sentence(messageOf(error)), true);
    }
    element.ariaBusy = null;
  };
  return element;
}

/** @type {(label: string, grave?: boolean) => HTMLButtonElement} */
export const submit = (label, grave) => h("button", { type: "submit", className: grave ? "grave" : "primary" }, label);

/** Resolves once the dialog is closed.
 * @type {(dialog: HTMLDialogElement) => Promise<void>} */
export async function showModal(dialog) {
  document.body.append(dialog);
  dialog.showModal();
  await new Promise((resolve) => dialog.addEventListener("close", resolve));
  dialog.remove();
}

/** Resolves to what work returns, or to undefined if the member has not agreed. Closing it aborts the signal.
 * @template T
 * @param {Question} question @param {(signal: AbortSignal) => Promise<T>} [work]
 * @returns {Promise<T | undefined>} */
export async function dialog({ title, body, yes, grave }, work) {
  const closing = new AbortController();
  const name = h("h2", "", title);
  const element = h("dialog", { ariaLabel: name.textContent });
  const buttons = [button(yes ? "Cancel" : "Close", () => element.close()), yes && submit(yes, grave)];
  /** @type {Promise<T> | undefined} */
  let working;
  const agreed = async () => {
    working = work?.(closing.signal);
    await working;
    element.close();
  };
  fill(element, form([name, body], buttons, agreed));
  await showModal(element);
  closing.abort(new Error("that was stopped, and may be done in part"));
  return working?.catch(() => undefined); // the form has shown the failure
}

/** Shows an action's plan, asks for the phrase if it needs that, and carries it out.
 * @template {keyof Actions} A
 * @param {A} path @param {Actions[A][0]} request @param {(plan: Actions[A][1]) => Question} describe
 * @returns {Promise<Done<Actions[A][2]> | undefined>} */
export async function act(path, request, describe) {
  const planned = await plan(path, request);
  if (planned.needs === "nothing") {
    notify("That has been done already.");
    return undefined;
  }
  const question = describe(planned.plan);
  const phrase = planned.needs === "consent" ? undefined : secretBox();
  const body = [question.body, phrase && field("Your recovery phrase", phrase, phraseHelp)];
  const done = await dialog({ ...question, body }, () => confirm(path, request, planned.digest, phrase?.value));
  if (done?.unheard) notify("No laptop has heard of this yet, so it has no effect. Keep this computer online.", true);
  return done;
}

/** Carries out an action whose plan says no more than the member has just asked for.
 * @template {keyof Actions} A
 * @param {A} path @param {Actions[A][0]} request @returns {Promise<Actions[A][2]>} */
export async function actAtOnce(path, request) {
  const { digest } = await plan(path, request);
  return (await confirm(path, request, digest)).result;
}

/** Shows a job's plan, and then its progress. If it was begun, ended is told its result, or none after a failure.
 * @template {keyof Jobs} J
 * @param {J} path @param {Jobs[J][0]} request @param {(plan: Jobs[J][1]) => Question & {files?: number}} describe
 * @param {(result: Jobs[J][2] | undefined) => void} ended @returns {Promise<void>} */
export async function runJob(path, request, describe, ended) {
  const planned = await plan(path, request);
  const question = describe(planned.plan);
  const meter = h("div", "");
  let begun = false;
  const result = await dialog({ ...question, body: [question.body, meter] }, async (signal) => {
    begun = true;
    try {
      return await carryOut(path, request, planned.digest, { meter, files: question.files }, signal);
    } catch (error) {
      notify(sentence(messageOf(error)), true); // the dialog closes, as its plan serves only once
      return undefined;
    }
  });
  if (begun) ended(result);
}

/** Confirms a job, and shows its progress. That counts files, or with none given, percent. A failure says how far it got.
 * @template {keyof Jobs} J
 * @param {J} path @param {Jobs[J][0]} request @param {string} digest
 * @param {{meter: HTMLElement, files?: number}} shown @param {AbortSignal} signal
 * @returns {Promise<Jobs[J][2]>} */
export async function carryOut(path, request, digest, { meter, files }, signal) {
  const max = files ?? 100;
  let done = 0;
  const progress = (/** @type {number} */ value) => {
    done = value;
    if (max > 1) fill(meter, h("progress", { max, value }), hint(`${Math.floor((100 * value) / max)}% done`));
  };
  noteUnfinished(
    path,
    "A change to your files was cut off, and may be done in part. Nothing is lost: do it again for the rest.",
  );
  try {
    return await confirmJob(path, request, digest, progress, signal);
  } catch (error) {
    if (!files || files === 1) throw error;
    const tally = `It is known to be done for ${done.toLocaleString()} of ${count(files, "file")}`;
    throw new Error(`${messageOf(error).replace(/\.$/, "")}. ${tally}`);
  } finally {
    noteUnfinished(path);
  }
}
