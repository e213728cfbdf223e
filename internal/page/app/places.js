// Where in the page the member is. That is kept out of the address, as browsers send their history to their makers.

/** @type {() => Place} */
export const here = () => history.state ?? { screen: "files" };

/** Draws the present place again. @type {() => void} */
export function refresh() {
  dispatchEvent(new PopStateEvent("popstate"));
}

/** The dialog for which the history's present entry was made. That entry outlasts it.
 * @type {HTMLDialogElement | undefined} */
let covering;

/** @type {(place: Place) => void} */
export function go(place) {
  if (covering) history.replaceState(place, "");
  else history.pushState(place, "");
  covering = undefined;
  refresh();
}

/** Notes something about the present place, for a reload or a return.
 * @type {(place: Place) => void} */
export const stayAt = (place) => history.replaceState(place, "");

/** For a dialog that fills the screen, and so looks like a place.
 * @type {(dialog: HTMLDialogElement) => void} */
export function closeOnBack(dialog) {
  if (!covering) history.pushState(here(), "");
  covering = dialog;
}

addEventListener("popstate", (event) => {
  if (!event.isTrusted || !covering) return;
  event.stopImmediatePropagation(); // the screen below stays as it is
  if (covering.open) covering.close();
  else history.back();
  covering = undefined;
});

/** Resolves early if the signal is aborted.
 * @type {(seconds: number, signal: AbortSignal) => Promise<void>} */
export function pause(seconds, signal) {
  return new Promise((resolve) => {
    const finish = () => {
      signal.removeEventListener("abort", finish);
      resolve();
    };
    signal.addEventListener("abort", finish);
    setTimeout(finish, seconds * 1000);
  });
}

/** Asks again every few seconds while the tab is shown, and passes on each answer that differs from the last.
 * @template T
 * @param {T} first @param {() => Promise<T>} ask @param {(answer: T) => void} changed
 * @param {AbortSignal} signal @param {number} seconds @returns {Promise<void>} */
export async function follow(first, ask, changed, signal, seconds = 2) {
  let last = first;
  while (!signal.aborted) {
    await pause(seconds, signal);
    if (document.hidden || signal.aborted) continue;
    const now = await ask().catch(() => last);
    if (!signal.aborted && JSON.stringify(now) !== JSON.stringify(last)) changed(now);
    last = now;
  }
}
