Packages: check. Release: 0.7. Status: current.

# Scenes that changed in the last check of 0.7

Each had failed in [that check](check-0.7-final.md) for a fault of its own. A second reader has yet to check these.

| Scene | Change | Why, and what it still demands |
|---|---|---|
| `roster` | If the recovered device says to run `rescue proceed`, the scene does. | Two of its seven homes have been expelled, so [the manual](../docs/members/rescue.md#a-recovered-device) has the device ask. It still has 60 s to serve, and must read everything. `access` still recovers with no word. |
| `undo` | If `undo` refuses a time, the scene takes the nearest from `history`. An undo whose only complaint is of writes in doubt counts as ended, in `undo-versions` too. | Two writers' clocks are hours off, and [such a time is now refused](../docs/members/undo.md#limits). Every key is still compared with its past, those in doubt too. |
| `successor`, odd seeds | The destroyed laptops are revoked before the wait for collection. | By the manual, a silent laptop puts collection off by 30 generations. The deadline is the same, and is still missed. |
| `two-images` | The load stops until the third seat has every write, and starts again at the cut. | The scene says that this seat has them, and did not see to it. Writes that only the two images had are the limit `several-old-disks`, and stop their buckets. No write is now under way at the cut. It still fails, for another reason. |
| `retire`, and admitting a home | Steps moved into helpers. | Nothing else changed. |
| Any scene that cannot go on | Requests that are under way end before the record is saved. | The judge had called a 404 wrong, as it lacked the requests beside it. |
