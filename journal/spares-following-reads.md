Packages: repair. Release: 0.3. Status: current.

# Spare copies that follow reads, and only reads

## Problems

Three showed in the counters `keyroute_spare_received_bytes_total` and `_dropped_bytes_total`, and in the tally's debug log.

| Run | What happened |
|---|---|
| `busiest-close` (90e656d) | 96.9% on time, 91.5% in the worst 10 s. Every miss but two was the film, whose three holders closed. It had no spare copy after 40 s of 30 reads a second. |
| `dark-nights` (7aeadd9), `cold-ranges` (906ceda) | 1.1 GB and 1.9 GB of spare copies were dropped and more fetched, although reads were even. |
| `evening-peak` at full size (7aeadd9) | As lids opened, uplinks went from 225 to 337 MB/s, the lab's machines ran out of CPU, and the run collapsed. Spare copies were 1.2 GB of the whole run. |

## The film

It took three steps, and each was found only by running the one before.

| Cause | Change | Then |
|---|---|---|
| A sponsor counted the bytes that it sent. Lenders served most of the film, so it looked unread. | Count each read that asks, whoever serves it. Small objects that have a lender do not count, as lenders keep them readable. | |
| The ration ignored a factor of four, and discounted the rest by two. On paper the film then ranked just below the previews' first copy. | Take counts as they are. | The film won 1.5 copies within 4 s. But only 22 MB were fetched, and the score was unchanged. |
| Copies go behind reads, and readers used the holders whenever their queues were short. | A holder that knows a lender states the wait behind its copies too. | 99.84, 99.62 and 99.82% on three seeds, with worst 10 s of 99.2, 98.4 and 99.6% and no copy asleep (d4b14ed). |

I considered sending such copies as live traffic. That would add up to a second for readers who have no lender, so I did not build it.

## Moves by chance

The factor of four had hidden a worse estimate. A kind with under ten reads was taken to be as often read as the average, so a rare kind of large
photos outranked a common kind of smaller ones 17 s into `dark-nights`. Such a kind is now taken to be like the next smaller one. A new ration must also
show its gain of 15% with two standard deviations taken off each kind's reads.

An upload counted as popular after a fixed number of reads, and then changed its lot. In an evenly read store all of them get there. A threshold
relative to the pool would not do: the film of `busiest-close` is a third of its store, and only 1.6 times as much read for each byte. So an upload now keeps its lot,
and being popular changes nothing until the ration favours its kind.

## The herd

Copies were sent behind all other traffic, but their calls and first contacts were not. When the tally woke, every sponsor reported and offered in the same
second. Rounds are now spread over a minute, and a host rests in proportion to the reads that it sees. A fixed rate would have been too slow for the first 30 TB, or
too fast for a peak. The price: at an evening's peak a host fetches about 70 KB a second, and a new object waits up to a minute longer for its copies.

With that and the index's own changes, `evening-peak` ran its whole length at 99.97% (f63a64e).

In `dark-nights` (d4b14ed) 187 MB were then dropped, against 1.1 GB. The lost home was repaired at 115 s. By day, during the repair, a preview's p99 was 269 ms, against 273 ms in the same nights with no home
lost. The nights themselves cannot be compared: in both runs the index lost its quorum for seconds, and 3 to 4% of requests were missed.

On nearly full disks (`drill workloads/nearly-full.json tight`), 781 MB of spare copies gave way and none of 196 writes failed. The lost home's 342 MB were in three homes 24 s after the verdict, as spare copies stood
for most. Without spare copies 243 MB took 40 s. That run shared four cores with another, and some host still had spare copies pending when the lab stopped waiting after 80 s. I did not find which.

## A sick disk

The store of spare copies had a judge of its disk that nobody ran. On a frozen file system its callers waited for ever, among them the host's answer to
`status`, so the host looked asleep rather than sick. It now follows the main store's judgement.
