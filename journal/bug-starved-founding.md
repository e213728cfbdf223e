# Dozens of new nodes on a few cores take minutes to make a first bucket

**Fixed** so that it ends, and **open** in that it still takes three times as long as under 0.3. **Found by** a model reviewer of the manual, whose lab of 62 new laptops on three cores answered 503 for 75 s, where 0.3 served after 5 s.

**How it shows.** `keyroute demo --homes 22 --laptops-per-home N`, then CreateBucket until it succeeds. Each row is one run, on five cores that other work shared.

| Program | Laptops | First bucket | Processor seconds until then |
|---|---|---|---|
| 0.3 | 22 | 5 s | 22 |
| 35e4de5 | 22 | 4 s | 21 |
| 0.3 | 66 | 13 s | 51 |
| 35e4de5 | 66 | none in 97 s | 448 |
| 35e4de5 | 66 | none in 221 s | 1,084 |

Whether the last two would have ended is not known. Each node had under a tenth of a core. A laptop has far more, but no run gave each of so many nodes a core.

**Cause.** A new disk may have forgotten a rescue of any partition. So `fence.review` goes through every partition that ranks the host near, under the fence's lock, after every answer.
In the reviewer's profile of one host that was 47% of the time, and `ranking.ListOf` 34%, as fewer lists are remembered than a review needs.
An answer counts for 8 s, and half of the homes must count at one time. A review asks four hosts, always from the top of the list, and those are due again within 4 s. So a host whose reviews are slow never gets to half, and starved hosts keep each other starved.

**What failed.** Each was tried alone, once, with 66 laptops.

- Remembering twice as many lists: no bucket in 100 s.
- Resting after a review for nine times as long as it took, up to 2 s: no bucket in 95 s.

- Asking first those who have not been asked lately: no bucket in 78 s.

**Fix.** All three, with a rest of four times the review, up to 300 ms. What makes a host sure is unchanged. On five cores of a busy machine:

| With 66 laptops | First bucket |
|---|---|
| None | not in 70 s, nor in 102 s |
| The lists and the rest | 73 s, 83 s |
| The lists and the order | 58 s, 61 s |
| All three | 34 s, 41 s |
| 0.3 | 11 s |

**Cost.** Up to 700 KB more of remembered lists, and up to 300 ms before a host looks at an answer.

**Left to try.** A review of only the partitions that an answer bears on.

**Test.** `TestASlowHostComesToHearHalfOfTheHomes` fails without the order. The rest needs dozens of starved processes, as a virtual clock does not count processor time.
