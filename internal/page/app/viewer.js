// Shows one file at a time, over the folder.

import { download } from "./changes.js";
import { showModal } from "./dialogs.js";
import { button, fill, h, hint, iconButton, messageOf, named, p, sentence } from "./dom.js";
import { stopPlayer } from "./films.js";
import { icon } from "./icons.js";
import { ask, tryLink } from "./node.js";
import { hasPreview, imageOf, loadImage, maxBytes, Unfit } from "./pictures.js";
import { closeOnBack } from "./places.js";
import { findPreview, knownOf, makeTiles } from "./tiles.js";
import { nameOf, shapeOf, size, when } from "./words.js";

/** How far a finger must move sideways to turn to another file, in pixels. */
const swipe = 50;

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

/** @type {(bucket: string, file: StoredFile) => Promise<string>} */
const linkToLatest = (bucket, { key }) => ask("files/link", { bucket, key, save: false });

/** Another browser may have failed to make a tile of what this one shows.
 * @type {(bucket: string, file: StoredFile) => Promise<void>} */
async function mendTile(bucket, file) {
  const isPlain = (await knownOf(bucket, file))?.facts.plain;
  const mayMend = shapeOf(file) === "film" || file.size <= maxBytes;
  if (isPlain && mayMend) await makeTiles(bucket, file).catch(() => null);
}

/** @type {(bucket: string, file: StoredFile, signal: AbortSignal) => Promise<HTMLImageElement>} */
async function imageFor(bucket, file, signal) {
  if (hasPreview(file)) return imageOf(await findPreview(bucket, file, signal));
  const src = await linkToLatest(bucket, file);
  try {
    const image = await loadImage(src);
    mendTile(bucket, file);
    return image;
  } catch (error) {
    throw error instanceof Unfit ? await causeOf(src, error) : error;
  }
}

/** @type {(stage: HTMLElement, bucket: string, file: StoredFile, image: Promise<HTMLImageElement>) => Promise<void>} */
async function presentPhoto(stage, bucket, file, image) {
  let arrived = false;
  const showThumbnail = async () => {
    const { thumbnail } = (await knownOf(bucket, file)) ?? {};
    const small = thumbnail && (await imageOf(thumbnail));
    if (small && !arrived) fill(stage, Object.assign(small, { className: "blurred" }));
  };
  showThumbnail().catch(() => null);
  const whole = await image.finally(() => (arrived = true));
  fill(stage, Object.assign(whole, { alt: nameOf(file.key), className: "photo" }));
}

/** @type {(stage: HTMLElement, bucket: string, file: StoredFile) => Promise<void>} */
async function play(stage, bucket, file) {
  const shape = shapeOf(file);
  if (shape === "file") throw new Error("download this file to open it");
  const src = await linkToLatest(bucket, file);
  if (!stage.isConnected) return;
  const player = h(shape === "film" ? "video" : "audio", { src, controls: true, autoplay: true });
  const cannot = "this browser cannot play this file. Download it to play it";
  player.onerror = async () => fill(stage, notShown(file, await causeOf(src, cannot)));
  player.onloadeddata = () => player instanceof HTMLVideoElement && player.videoWidth > 0 && mendTile(bucket, file);
  fill(stage, player);
}

/** @type {(within: HTMLElement) => void} */
function stopPlayerIn(within) {
  const player = within.querySelector("video, audio");
  if (player instanceof HTMLMediaElement) stopPlayer(player);
}

/** @type {(area: HTMLElement, turn: (step: number) => void) => void} */
function turnBySwipes(area, turn) {
  /** @type {Touch | undefined} */
  let start;
  area.addEventListener("touchstart", ({ touches, target }) => {
    const isZoomed = (visualViewport?.scale ?? 1) > 1;
    start = touches.length === 1 && !isZoomed && !(target instanceof HTMLMediaElement) ? touches[0] : undefined;
  });
  area.addEventListener("touchend", ({ changedTouches: [end] }) => {
    if (!start || !end) return;
    const [across, down] = [end.clientX - start.clientX, end.clientY - start.clientY];
    if (Math.abs(across) > Math.max(swipe, Math.abs(down))) turn(-Math.sign(across));
  });
}

/** @type {(bucket: string, files: StoredFile[], first: number) => Promise<void>} */
export async function view(bucket, files, first) {
  const viewer = h("dialog", { className: "viewer", ariaLabel: "Viewer" });
  const about = h("div", { className: "about", ariaLive: "polite" });
  let stage = h("div", "stage");
  let at = first;
  /** The photos that are shown or come next, by their places.
   * @type {Map<number, {image: Promise<HTMLImageElement>, unwanted: AbortController}>} */
  const loading = new Map();
  const load = (/** @type {number} */ place, /** @type {StoredFile} */ file) => {
    const unwanted = new AbortController();
    const entry = loading.get(place) ?? { image: imageFor(bucket, file, unwanted.signal), unwanted };
    loading.set(place, entry);
    entry.image.catch(() => loading.get(place) === entry && loading.delete(place));
    return entry.image;
  };
  const keepOnlyNear = (/** @type {number} */ middle) => {
    for (const [place, { unwanted }] of loading) {
      if (Math.abs(place - middle) <= 1) continue;
      unwanted.abort();
      loading.delete(place);
    }
  };
  const present = async (/** @type {HTMLElement} */ on, /** @type {StoredFile} */ file, /** @type {number} */ step) => {
    if (shapeOf(file) !== "photo") return play(on, bucket, file);
    await presentPhoto(on, bucket, file, load(at, file));
    const next = files[at + step];
    if (on.isConnected && next && shapeOf(next) === "photo") load(at + step, next);
  };
  const show = (/** @type {number} */ step) => {
    const file = files[at + step];
    if (!file) return;
    at += step;
    keepOnlyNear(at);
    const next = h("div", "stage", h("p", "loading", "Loading…"));
    stopPlayerIn(stage);
    stage.replaceWith(next);
    stage = next;
    const describe = (/** @type {string | undefined} */ taken) => {
      const date = taken ? `Taken ${when(taken)}` : when(file.modified);
      if (stage === next) fill(about, p(named(nameOf(file.key))), hint(`${date} · ${size(file.size)}`));
    };
    describe(file.taken);
    if (!file.taken) knownOf(bucket, file).then((made) => made?.facts.taken && describe(made.facts.taken));
    present(next, file, step || 1).catch((error) => fill(next, notShown(file, error)));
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
  turnBySwipes(viewer, show);
  const closed = showModal(viewer);
  closeOnBack(viewer);
  show(0);
  await closed;
  stopPlayerIn(stage);
  keepOnlyNear(Number.POSITIVE_INFINITY);
}
