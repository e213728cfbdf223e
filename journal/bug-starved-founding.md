# Dozens of new nodes on a few cores take minutes to make a first bucket

**Open.** **Found by** a model reviewer of the manual, whose lab of 62 new laptops on three cores answered 503 for 75 s, where 0.3 served after 5 s.

**How it shows.** `keyroute demo --homes 22 --laptops-per-home N`, then CreateBucket until it succeeds. Each row is one run, on five cores that other work shared.

| Program | Laptops | First bucket | Processor seconds until then |
|---|---|---|---|
| 0.3 | 22 | 5 s | 22 |
| 35e4de5 | 22 | 4 s | 21 |
| 0.3 | 66 | 13 s | 51 |
| 35e4de5 | 66 | none in 97 s | 448 |
| 35e4de5 | 66 | none in 221 s | 1,084 |

Whether the last two would have ended is not known. Each node had under a tenth of a core. A laptop has far more, but no run gave each of so many nodes a core.

**Cause, in part.** A new disk may have forgotten a rescue of any partition. So `fence.review` goes through every partition that ranks the host near, under the fence's lock, after every answer.
In the reviewer's profile of one host that was 47% of the time, and `ranking.ListOf` 34%, as fewer lists are remembered than a review needs.
An answer counts for 8 s, and half of the homes must count at one time. Starved hosts may never get there, and so keep each other starved. That last step is from reading.

**What failed.** Each was tried alone, once, with 66 laptops, and neither is in the product.

- Remembering twice as many lists: no bucket in 100 s.
- Resting after a review for nine times as long as it took, up to 2 s: no bucket in 95 s.

**Left to try.** Both together; a review of only the partitions that an answer bears on; and a profile with each of these.

**Test.** None. It needs dozens of starved processes for minutes, and a virtual clock does not count processor time.
