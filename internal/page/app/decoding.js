// Hands files to the decoder, one at a time. That is a worker, so a hostile file cannot hold the page up.

const address = "decoder/worker.js";
/** A phone takes some seconds for a HEIC photo of 48 megapixels. */
const patienceSeconds = 40;
/** The worker never gives memory back, so it ends once it has been idle for this long. */
const idleSeconds = 20;

/** The page's policy lets only this make a script's address, and it makes only one. */
const policy = window.trustedTypes?.createPolicy("decoder", { createScriptURL: (/** @type {string} */ _) => address });

/** @type {Worker | undefined} */
let worker;
let timer = 0;
/** @type {Promise<unknown>} */
let lastJob = Promise.resolve();

/** @type {() => void} */
function stop() {
  worker?.terminate();
  worker = undefined;
}

/** @type {(job: DecoderJob) => Promise<unknown>} */
async function run(job) {
  clearTimeout(timer);
  worker ??= new Worker(policy?.createScriptURL(address) ?? address);
  const busy = worker;
  const { result, failure } = await new Promise((resolve) => {
    busy.onmessage = ({ data }) => resolve(data);
    busy.onerror = (event) => {
      event.preventDefault();
      resolve({ failure: "the decoder has stopped" });
    };
    timer = setTimeout(() => resolve({ failure: "it takes too long" }), patienceSeconds * 1000);
    busy.postMessage(job);
  });
  clearTimeout(timer);
  if (failure) {
    stop();
    throw new Error(`this picture cannot be shown here: ${failure}`);
  }
  timer = setTimeout(stop, idleSeconds * 1000);
  return result;
}

/** @type {(job: DecoderJob) => Promise<any>} */
function inTurn(job) {
  const done = lastJob.then(() => run(job));
  lastJob = done.catch(() => null);
  return done;
}

/** @type {(file: Blob, maxPixels: number) => Promise<ImageBitmap | "damaged" | "huge">} */
export const decodeHeic = (file, maxPixels) => inTurn({ file, maxPixels });

/** The camera's time, with no zone. A camera whose clock was never set writes zeros or spaces.
 * @type {(photo: Blob) => Promise<string | undefined>} */
export async function timeTaken(photo) {
  const text = await inTurn({ file: photo });
  const parts = /^([12]\d{3})[:-](\d\d)[:-](\d\d)[ T](\d\d:\d\d:\d\d)/.exec(text ?? "");
  const taken = parts && `${parts[1]}-${parts[2]}-${parts[3]}T${parts[4]}`;
  return taken && !Number.isNaN(Date.parse(taken)) ? taken : undefined;
}
