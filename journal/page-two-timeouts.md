Packages: page, e2e. Release: 0.7. Status: current.

# Two tests of the page that timed out once

Both failed on crowded cores, and neither failed again beside busy processes. So each guess was tried by exaggerating it. Those runs show a way to time out, and not that the first failures took it.

## Tiles waited for an idle page

`TestGuestsGetTilesAndNoOriginals` did not get its 20 thumbnails in 40 s. Those take 120 encodings, of a few milliseconds each. An earlier look had blamed their cost, but one had taken 1.2 s.
Chromium runs `convertToBlob` when the page is idle, and otherwise after a second. With three at a time, 120 seconds are 40.

| 20 grainy photos, in Chromium on three cores | `convertToBlob` | `toDataURL` |
|---|---|---|
| The page is never idle, as a message is always waiting | Not done in 40 s. Every encoding took 1.00 to 1.03 s. | 6.0 s |
| Beside 20 busy processes, two runs | 9.5 and 18.8 s | 8.8 and 10.7 s |

Tiles now use `toDataURL`, which encodes at once. It holds the page up meanwhile, so other tasks get a turn before each encoding.
The decoder's worker would avoid that, but there every tile would wait behind a slow HEIC photo. Firefox used to encode on other cores, and is now slower.

| Adding eight grainy photos of 8 megapixels: the time, and the longest stall | Chromium | Firefox |
|---|---|---|
| `convertToBlob`, two runs | 7.0 and 8.6 s; 0.36 s | 4.1 s; 0.21 s |
| `toDataURL` with no turns between, one run | 8.0 s; 1.6 s | 5.5 s; 0.50 s |
| `toDataURL`, two runs | 7.6 and 8.2 s; 0.54 s | 5.2 and 5.6 s; 0.18 s |

## A test left before its signature

`TestAGroupIsFoundedAndUsedOnThePage` clicked *Sign*, and went on to another link without waiting. A browser that has not sent the request by then drops it, and the group waits for ever.
With the page's requests held back by 0.3 s it timed out at the first vote. It now waits for the dialog to close, and passes with that delay. The fault was the test's.

Wrong guesses: clicks that miss because the page moves (two runs with up to 1.5 s before each click), and slow news of the roster (three runs with nodes paused for up to 2.5 s). All of those passed.
