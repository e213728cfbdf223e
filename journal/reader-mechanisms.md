Packages: block. Release: 0.3. Status: current.

# What each mechanism of the reader is worth

Each was switched off in turn at 642bde7, through `plan.Tuning` or a one-line change, and run once on the simulated workloads of `internal/block/read`
at a tenth of the full size. Two runs with everything on differed by 12 ms at a preview's p99, and by a point in large reads on time. There are only about 130 large
reads in a run, so differences of under five points there prove little. Pairs are a preview's p50/p99 in ms.

| Switched off | Usual evening | Cold, × 2.7 | Evening, × 4.2 | Large reads on time at × 4.2 | Elsewhere | Verdict |
|---|---|---|---|---|---|---|
| Nothing | 93/293 | 149/406 | 169/444 | 91% | | |
| Pulling unasked | 143/316 | 208/451 | 217/464 | 87% | | Kept |
| Declining | 94/302 | 151/504 | 173/547 | 84% | | Kept |
| Stripes of small reads | 117/312 | 162/483 | 178/510 | 87% | | Kept |
| Spare copies by day | 104/313 | 186/629 | 180/471 | 89% | | Kept |
| Races | 92/1,001 | 146/1,156 | 168/1,032 | 88% | | Kept |
| Asking others under load | 93/309 | 151/434 | 169/468 | 92% | | Kept, barely |
| The price of overtaking | 93/299 | 143/406 | 165/416 | 82% | Cold: a large read's p50 565 to 693 | Kept |
| The price of relays | 93/293 | 150/417 | 173/471 | 92% | Later, with relays' bytes counted: higher prices take 1.18 bytes to 1.14 | Kept |
| Measured speeds | | | | | Lines of 5–35 Mbit/s: a large read's p50 419 to 479 | Kept |
| Measured lateness | 92/289 | 146/407 | 170/429 | 84% | The same lines: a preview's p99 305 to 409 | Kept |
| Ordering only 200 ms ahead | 93/290 | 150/416 | 171/472 | 89% | 40 MB from lines of 3, 10 and 60 Mbit/s: 5.3 to 7.6 s | Kept |
| Referring under load | | | 187/586 | 90% | Hosts' bytes 0.66 to 0.78 | Kept |
| Accepting a later keeper | | | 171/468 | 90% | Hosts' bytes 0.66 to 0.70 | Kept |
| Keeping by the gap between readers | | | 169/447 | 84% | [More](reader-keepers.md) | Kept |
| Keeping blocks of popular objects | | | 166/447 | 86% | [More](reader-keepers.md) | Kept |
| Short queues in a crowd | | | | | A crowd: 26 to 65 s, with refusals | Kept |
| Refusing under overload | | | | | Cold, × 5: previews on time 81% to 5% | Kept |
| Refusing large reads first | | | | | The same: 81% to 70% | Kept |
| A prior by the size of a home | 94/288 | 149/408 | 168/444 | 85% | | **Deleted** |
| More keepers when one is busy | | | 168/425 | 87% | Viewers of a film: no change | **Deleted** |
| Counting bytes that older reads wait to order | 93/306 | 146/396 | 168/433 | 89% | A restore, 64 MB, relayed holders: no change | **Deleted** |
| Following earlier keepers | | | | | A crowd: 26 to 25 s | **Deleted** |
| Three blocks at a time in a crowd | | | | | A crowd: 26 to 16 s | **Deleted** |

The first two deletions lowered large reads by about as much as some that were kept, and are judgements: no other figure moved with them. A run of the result at half the full size had 95% of large reads on time.

The old reader's cache fills, its limit on late relayed pulls, its separate estimate of relays' cost and its "uplink to spare" flag were not carried over, and so are not in the table.
