// Runs the two libraries, away from the page. It has no token, and the page ends it if a file keeps it busy.

/** @type {any} */
const scope = self;

/** @type {any} */
let heif;

/** @type {(bytes: ArrayBuffer) => string | undefined} */
function timeTaken(bytes) {
  if (!scope.ExifReader) scope.importScripts("exifreader/exif-reader.js");
  const wanted = ["DateTimeOriginal", "DateTimeDigitized"];
  try {
    const { exif } = scope.ExifReader.load(bytes, { expanded: true, includeTags: { exif: wanted } });
    return wanted.map((tag) => exif?.[tag]?.description).find(Boolean);
  } catch {
    return undefined; // it has no tags that can be read
  }
}

/** Resolves to the reason if the file is at fault.
 * @type {(bytes: ArrayBuffer, maxPixels: number) => Promise<ImageBitmap | "damaged" | "huge">} */
async function decodeHeic(bytes, maxPixels) {
  if (!heif) {
    scope.importScripts("libheif/libheif.js");
    const library = scope.libheif({ wasmBinary: await (await fetch("libheif/libheif.wasm")).arrayBuffer() });
    heif = new library.HeifDecoder();
  }
  /** @type {any[]} */
  const images = heif.decode(new Uint8Array(bytes));
  try {
    const image = images.find((one) => one.is_primary()) ?? images[0];
    const [width, height] = [image?.get_width(), image?.get_height()];
    if (!(width > 0 && height > 0)) return "damaged";
    if (width * height > maxPixels) return "huge";
    const pixels = await new Promise((resolve) => image.display(new ImageData(width, height), resolve));
    return pixels ? await createImageBitmap(pixels) : "damaged";
  } finally {
    for (const image of images) image.free();
  }
}

scope.onmessage = async (/** @type {MessageEvent<DecoderJob>} */ { data: { file, maxPixels } }) => {
  try {
    const bytes = await file.arrayBuffer();
    const result = maxPixels ? await decodeHeic(bytes, maxPixels) : timeTaken(bytes);
    scope.postMessage({ result }, result instanceof ImageBitmap ? [result] : []);
  } catch (error) {
    scope.postMessage({ failure: String(error) });
  }
};
scope.onunhandledrejection = (/** @type {PromiseRejectionEvent} */ event) => {
  event.preventDefault();
  scope.postMessage({ failure: String(event.reason) });
};
