# The scenes, during the fixes of 0.6

Up to eight scenes ran at once on eight or nine cores, with `-pauses 3` or 4. The cores were saturated for much of the time. Each ran on the newest commit of its hour, so this is no check of the final code.

The checker first lost the excuses that no promise gives, and gained `null` versions, tags, pages of versions and five scenes. A model tester read those changes, and found two new excuses too broad, which were narrowed.
On 0.5, `calm-versions` refuses 121 requests with no fault. The judges found no wrong answer in that one run.

## Runs that held

| Commit | Scenes, each with its seed |
|---|---|
| 219c838f | `limits` 302, `calm` 301, `log-names` 306, `half-written` 307, `night-loss` 308, `hung-disk` 311, `lending` 304, `power-cuts` 309, `last-laptop` 305, `asleep` 310, `rules` 2, `copies` 303, `dead-disk` 312, `full-disk` 313, `rotten-disk` 314, `undo-versions` 2, `rise` 2, `full` 315, `overload` 316, `duels` 317, `keepers-word` 320, `swaps` 318, `crowds` 319, `undo` 321, `impatient` 325, `successor` 322, `lacking` 2, `months` 328, `straddle` 327, `storm` 323, `races` 324, `grants` 326, `months-small` 329, `old-backup` 330, `patchwork-three` 349 |
| 60529728 | `amnesia` 332, `old-disks` 331, `dark-homes` 333, `retire` 334, `roster` 335, `turnover` 336 |
| 44c332d4 | `hung-journals` 338, `no-snapshots` 339, `ages` 341, `images` 343, `quota` 337, `habits` 344, `wide-storm` 345 |
| 56cc9ae0 | `calm-versions` 6, `wide-months` 346, `keepers-word` 9, `wide-three` 347, `power-cuts` 10, `evenings` 350, `lost-restart` 354, `hung-storm` 353, `parked` 351, `night-owls` 352 |
| ebdd3592 | `spread` 3, `upgrade` 3, `parity` 3 |

## Runs that did not

| Scene, seed | Commit | What happened | Verdict |
|---|---|---|---|
| `patchwork-three` 349 | 56cc9ae0 | Three partitions stopped for good. | Probably [unaware-sleeper](bug-unaware-sleeper.md) |
| `voted` 8 | 56cc9ae0 | A DELETE got 503 as its lock ended. | [delete-as-lock-ends](bug-delete-as-lock-ends.md) |
| `night` 355 | 56cc9ae0 | Deleted blocks stayed. | [late-collection](bug-late-collection.md) |
| `versions` 7, `patchwork` 348 | 56cc9ae0 | Each partition's seats agreed within 13 s, but never all at one look. | Not traced. Epochs end every few seconds there. |
| `churn` 340 | 44c332d4 | The same, within 19 s. A retirement was still moving blocks after 300 s. | Not traced |
| `huge` 342 | 44c332d4 | The checker read generation 0 between two epochs, and then waited 40 s in vain. | The reading is mended. |
| `versions` 5, `calm-versions` 1, `lacking` 2 | 219c838f | A 400 for a date that had passed; a 405 for a marker; too few seats left on | The checker's own faults, mended |
