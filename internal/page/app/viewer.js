// Shows one file at a time, over the folder.

import { download, tryLink } from "./changes.js";
import { showModal } from "./dialogs.js";
import { button, fill, h, hint, iconButton, messageOf, named, p, sentence } from "./dom.js";
import { icon } from "./icons.js";
import { ask } from "./node.js";
import { closeOnBack } from "./places.js";
import { loadImage } from "./thumbnails.js";
import { nameOf, size, when } from "./words.js";

/** @type {(file: StoredFile) => "photo" | "film" | "music" | "file"} */
export function shapeOf({ media = "" }) {
  if (media.startsWith("image/")) return "photo";
  if (media.startsWith("video/")) return "film";
  return media.startsWith("audio/") ? "music" : "file";
}

/** @type {(file: StoredFile, why: unknown) => HTMLElement} */
function notShown(file, why) {
  return h("div", { className: "empty", role: "status" }, icon(shapeOf(file)), p(sentence(messageOf(why))));
}

/** A browser does not say why it cannot show something. The node does, if the fault is the laptops'.
 * @type {(link: string, otherwise: unknown) => Promise<unknown>} */
const causeOf = (link, otherwise) =>
  tryLink(link).then(
    () => otherwise,
    (refusal) => refusal,
  );

/** @type {(stage: HTMLElement, bucket: string, file: StoredFile) => Promise<void>} */
async function present(stage, bucket, file) {
  const shape = shapeOf(file);
  if (shape === "file") throw new Error("download this file to open it");
  const src = await ask("files/link", { bucket, key: file.key, save: false });
  const failed = async (/** @type {unknown} */ error) => fill(stage, notShown(file, await causeOf(src, error)));
  if (!stage.isConnected) return;
  if (shape === "photo") {
    await loadImage(src).then((image) => fill(stage, Object.assign(image, { alt: nameOf(file.key) })), failed);
    return;
  }
  const player = h(shape === "film" ? "video" : "audio", { src, controls: true, autoplay: true });
  player.onerror = () => failed("this browser cannot play this file. Download it to play it");
  fill(stage, player);
}

/** A player that is only taken off the page would keep its connection.
 * @type {(within: HTMLElement) => void} */
function stopPlayer(within) {
  const player = within.querySelector("video, audio");
  if (!(player instanceof HTMLMediaElement)) return;
  player.onerror = null;
  player.removeAttribute("src");
  player.load();
}

/** @type {(bucket: string, files: StoredFile[], first: number) => Promise<void>} */
export async function view(bucket, files, first) {
  const viewer = h("dialog", { className: "viewer", ariaLabel: "Viewer" });
  const about = h("div", { className: "about", ariaLive: "polite" });
  let stage = h("div", "stage");
  let at = first;
  const show = (/** @type {number} */ step) => {
    const file = files[at + step];
    if (!file) return;
    at += step;
    const next = h("div", "stage", h("p", "loading", "Loading…"));
    stopPlayer(stage);
    stage.replaceWith(next);
    stage = next;
    fill(about, p(named(nameOf(file.key))), hint(`${size(file.size)} · ${when(file.modified)}`));
    present(next, bucket, file).catch((error) => fill(next, notShown(file, error)));
  };
  const save = async () => {
    const file = files[at];
    if (file) await download({ bucket, key: file.key }).catch((error) => fill(stage, notShown(file, error)));
  };
  const close = iconButton("close", "Close", () => viewer.close());
  const steps = [iconButton("back", "Previous", () => show(-1)), iconButton("forward", "Next", () => show(1))];
  const bottom = h("footer", "", steps[0], button([icon("download"), "Download"], save), steps[1]);
  fill(viewer, h("header", "", about, close), stage, bottom);
  viewer.onkeydown = ({ key, target }) => {
    const step = { ArrowLeft: -1, ArrowRight: 1 }[key];
    if (step && !(target instanceof HTMLMediaElement)) show(step);
  };
  const closed = showModal(viewer);
  closeOnBack(viewer);
  show(0);
  await closed;
  stopPlayer(stage);
}
