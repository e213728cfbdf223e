Packages: lid. Release: 0.2. Status: current.

# Handing everything over before a lid closes

`scripts/try-service` had been [loosened](hosting-real-systems.md#a-slow-laptop-does-not-hand-over-every-empty-seat) after it failed. It demands every
seat again, and so does the end-to-end test, which now also demands the root. The trial failed until [the leaver stopped voting](#the-leaver-only-listens). A miss no longer ends it early, but fails it at its end.

## Roots were never handed over

The first run of the stricter test found every other node still following the root when it let its laptop sleep. `Leave` only made the root fall
silent, and the others gave it up after their usual 12 s. The one test had asked the leaver alone. Nothing else showed it, as the other trees route meanwhile.

| Option | Verdict |
|---|---|
| Neighbours infer it when the root stops offering transit | Not built. Only they would know, and they could not prove it to anyone else. |
| A signed message of resignation | Not built. It needs a new frame, which old nodes would not pass on. |
| The root reveals the last value of its hash chain | Chosen. Only the root can, and it is an ordinary beat on the wire. |

Among 80 simulated nodes the old root is gone everywhere after 0.7, 1.2 and 1.2 s (`TestLeavingRootIsReplacedBeforeItSleeps`). The leaver waits until it is under the new root.
It cannot know about the others: a first version of the test demanded that all 15 nodes had changed by then, and once three had not. They are now given until
the news reaches them, while the leaver itself is checked at once. If no other laptop belongs to its tree, that tree ends, as before.

By the code, an old node takes the last value for a beat like any other, and an old root that reaches it after 2.3 hours looks resigned for 2 s. Neither was run.

## Seats

| Version | Native, 7 laptops | Guest: lid, suspend, reboot |
|---|---|---|
| Three empty partitions at a time, 4 s | 729 seats in 2.4 and 2.9 s; of about 855, 173 left twice | complete; 67 left; 382 left |
| 32 at a time for a leaving seat, 4.75 s (kept) | 729 in 1.6 s twice; 857 in 1.8 and 3.4 s; 1,024 in 1.8 and 2.4 s | complete; 59 left; complete |
| Also, the leaver does not vote on empty partitions (`7a40836`) | 729 in 1.5 s; 857 in 1.7 s; 1,024 in 1.7 s | 254 complete; 160 of 520 left; 90 of 421 left |

So the old pace missed even at native speed. Each new version met the guest once. The machine's load was about 35 to 45 on 32 cores in the first run and 45 to 60 in the second, and
other tests shared the guest's cores in both, so the two cannot be ranked.

A hand-over of 857 seats costs the leaver 1.06 s of CPU, 37% of it in checking signatures. The third version cut that to 0.71 s. It was taken out again, since the guest
still failed, and it was another path through the seat change. To meet the check on this guest, one signed message would have to move many empty partitions.

Two guesses about stalls:

- One hand-over took 11.5 s. A leaver tells presence that it sleeps, so in their first 20 s the others waited for it as for a host that may be starting. Fixed.
- The guest's successors have just woken with old epochs, so I suspected their hearings. The same scene at native speed moved 331 seats in 0.85 s.

## The leaver only listens

A profile in the guest gave 36% to checking signatures and 19% to the mesh. For each seat the leaver answered four calls, checked four receipts,
and checked each vote of the result up to twice. Every proposer waited for its probe, so it set the pace. The third version above had left the probe in.

| Option | Verdict |
|---|---|
| The others end an empty partition's epoch with no call to the leaver | Kept. Any quorum may, and a second attempt asks it as before. |
| The news of empty partitions goes in batches, 100 ms at a time | Kept: under half a call for each seat, and one commit for many. Version 0.1 is told one by one. |
| The last 512 good votes are remembered, and a receipt is signed once | Kept. It serves hearings and gateways too. |
| A voter with no records skips the receipts of runs that it has heard from | Kept. There they only show that a host is awake. |
| The store does not rest after a slow commit while its host hands over | Kept, and not measured alone. |
| One signature for many partitions | Not built. Version 0.1 could not check such a chain. |
| The leaver takes a seat's word that it is free | Not built. It would save the three checks that remain, but the node would report what it has not verified. |

The unchanged trial ran with `fa5b955` and with the code before it, side by side on four cores each, swapping cores in the second round. The machine had other work.

| Round | Before: lid, suspend, reboot | After |
|---|---|---|
| 1 | 218 in 1.8 s; 585 in 4.4 s; 166 in 2.5 s | 299 in 0.9 s; 488 in 1.2 s; 679 in 2.3 s |
| 2 | 146 in 1.4 s; 544 in 3.6 s; **236 of 554 left** | 380 in 0.9 s; 408 in 1.1 s; 474 in 2.3 s |
| 3 | 275 in 2.1 s; 618 in 3.6 s; **142 of 675 left** | 284 in 0.8 s; 306 in 0.8 s; 567 in 1.9 s |

Three runs of drafts came first, two of them under a profiler. They handed over 846 seats in 2.7 s, and at worst 622 in 4.0 s, with **one miss**: 118 of 259 were left at a reboot,
while a lab, busy loops and tests shared the guest's cores. The others had moved every seat within 3 s, and the guest had yet to learn of it.
