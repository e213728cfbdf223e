Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Dozens of new nodes on a few cores take minutes to make a first bucket

**Now.** Its expected failure was removed in 602618a6 (Delete rescue, with its fence, leases and hand-ins). The rest of this entry is from before that.

**Its cause went** in 0.5, [with the fence](rescue-deleted.md). 0.4 only eased it, and still took about three times as long as 0.3. **Found by** a model reviewer of the manual, whose lab of 62 new laptops on three cores answered 503 for 75 s, where 0.3 served after 5 s.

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

**On three cores it still did not end.** A review held the lock for about a second, and nobody was asked meanwhile or in the rest after it, so about ten answers counted at a time.
Now a review passes over the partitions that the answers cannot settle, and a host goes on asking while it rests. The rest lasts up to 2 s, or 300 ms while a rescue waits.

| On three cores | 45 laptops | 66 laptops |
|---|---|---|
| Before | not in 92 s | not in 171 s |
| Passing over | not in 93 s | 86 s |
| Asking while resting | | not in 95 s, with extra logging |
| Both | 24 s, 41 s | not in 94 s, with extra logging |
| Both, and a quicker count of half, which was not kept | 27 s, 32 s | 80 s |
| 0.3 | 10 s | 23 s |

What is left is in the mesh: with 66 laptops, 70% of the fence's calls went unanswered, and its reviews took 11% of the time.

**Test.** `TestASlowHostComesToHearHalfOfTheHomes` fails without the order. `TestAHostWithSlowReviewsGoesOnAsking` and `TestAReviewPassesOverWhatNoAnswerCanSettle` fail without the last two changes.
`TestTheFenceAtMostDoublesTheSessionsOfAFounding` was the expected failure: to found one partition among 66 laptops, 1,002 pairs of nodes talk, and 62 but for the fence. When all partitions are founded, every pair talks anyway.
