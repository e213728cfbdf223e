Packages: repair. Release: 0.5. Status: replaced by [stripes](stripes.md).

# Parity that hosts make

## Problem

With 30% of laptops asleep at random, one restore in twenty-three fails, and with half asleep one in five. Placement by habit cannot help with sleep that nobody can foresee.
[Parity was rejected](spares-parity.md) for reasons that hold only if the writer makes it. The aims were restores of 99.5% and 90%.

## Designs that lost on paper

These are exact sums for independent laptops, even volumes and unlimited room. None was built.

| Design | Restores at 30 / 50% | Why not |
|---|---|---|
| A volume's first holder stripes its own volumes, 8 + 4 | 99.5 / 86.7% | It sends only the rows. But the stripe's blocks all share a laptop, which sleeps whenever parity is needed. |
| Each bearer makes one XOR row over partners of its own choice | 99.8 / 89.9% | It needs no agreement, but sends the whole store four times. |
| A volume's first spare host is its maker | 99.9 / 92.5% | Any change among four hosts moves a volume to another maker, and breaks eight times its bytes of stripes: about 500 GB a month for each home. |
| **Groups by volume number**, 8 + 4 | 99.9 / 92.5% | Built |

## The model

`keyroute-lab repair`: 800 laptops of 500 GB, 100 TB of 5,000 members, with the product's own placement, ration and choice of stripes, and each host's real room. One seed, 300 nights.
In each month 2% of laptops and 1% of the data are replaced. On a night of habits a third stay awake, and 3% of all do the opposite. Those rates are guesses.
One block of the model stands for 64 MB, and a month is one round. The store does not grow.

| Habits | Spare disk | Months | Restores at 30% / 50% / two thirds by habit | Previews unreadable, % | A home sends in a month |
|---|---|---|---|---|---|
| No | None | | 94.7 / 76.7 / 51.3% | 2.7 / 12.5 / 29 | |
| No | Copies | 6 | 95.7 / 79.5 / 55.8% | 0.007 / 0.40 / 3.4 | 12 GB |
| No | Copies and parity | 0 | **99.6 / 85.9** / 53.4% | 0.038 / 1.04 / 6.1 | |
| No | The same | 6 | **99.3 / 82.5** / 52.7% | 0.039 / 1.06 / 6.5 | 89 GB |
| Yes | None | | 94.7 / 76.7 / 94.5% | 2.7 / 12.4 / 2.8 | |
| Yes | Copies | 6 | 95.5 / 79.0 / 95.1% | 0.007 / 0.41 / 0.53 | 14 GB |
| Yes | Copies and parity | 0 | 99.6 / 86.1 / 97.4% | 0.038 / 1.04 / 0.54 | |
| Yes | The same | 6 | 99.4 / 82.5 / 96.5% | 0.040 / 1.06 / 0.56 | 98 GB |

**Parity by itself leaves 6 to 10 times fewer restores failing with 30% asleep, and gains 3 to 6 points with half asleep.** It meets the first aim only when fresh, and misses the second.
Habits gain nothing at random, and parity nothing on a night of habits without them.

It has two prices. A home sends 525 GB once, against 198, and then about 75 GB more each month: a deleted block or a lost row costs a whole stripe.
And previews keep three or four spare copies of five. The model's restore needs only packs. Each small file that a real one needs, such as restic's index, fails like a preview.

I expected the paper's 92.5%. A restore needs *every* stripe, volumes differ in size, and deletes reshuffle stripes. So a backup ends up with most of its group as partners, and the worst set decides.

| Tried, without habits | Fresh | After six months | GB a month |
|---|---|---|---|
| 4 + 2, circle of 8 | 98.7 / 84.3 | 98.0 / 80.5 | 50 |
| 6 + 3, circle of 8 | 99.1 / 84.7 | 98.6 / 81.0 | 68 |
| The same, in 1,024 groups | 99.1 / 84.7 | 98.7 / 82.3 | 70 |
| 6 + 3, circle of 16 | 99.3 / 85.3 | 98.9 / 81.4 | 69 |
| 8 + 4, circle of 8 | 99.2 / 84.9 | 98.9 / 81.7 | 85 |
| The same, emptiest hosts first | 99.4 / 85.9 | 99.2 / 82.6 | 86 |
| **8 + 4, circle of 16** | 99.6 / 85.9 | 99.3 / 82.5 | 89 |
| 8 + 4, unlimited room | 99.7 / 87.6 | 99.6 / 84.8 | 78 |
| 12 + 6, circle of 12 | 99.6 / 86.6 | 99.5 / 84.1 | 117 |
| 8 + 4, circle of 16, each backup on one volume | 99.7 / 91.8 | 99.6 / 90.2 | 97 |

Room mattered more than the code: in a full store, eight hosts often had none between them. 12 + 6 would make a rebuilt read cost twelve times its bytes.

## What the design had to allow for

- **A backup arrives in one volume**, when every other block has its stripe. So a round takes some stripes apart for partners.
- **Holidays.** Each home is judged gone about four times a year. Remaking its rows each time would send the store 20 times a year. Rows stand for two weeks, and a new maker adopts the old one's stripes.
- **Thin stores.** With 512 fixed groups, a young cooperative has no partners. The tally sets their number, and what parity cannot use goes back to spare copies.
- **A block that is lost looks deleted**: it leaves its sponsor's list. The first design would have dropped its stripe just then. A stripe now stands until the sponsor or the index releases the block, and rows cover the signed headers, so a host can [rebuild it](repair-affordable.md).
- **Rows in flight** when their stripe was dropped stayed on their bearers. Bearers now tell the maker when they have fetched any.
  A ration also stood until it spent 98.5% of the budget, which left too little margin. It now stands up to 97%. The lab's audit found 0.757 before either change, and 0.751 between them.

## On real processes

`cold-photos` at `--scale 0.12`, shortened: 72 laptops in 26 homes, 240 photos, 170 s, and a third of the lids closing in 50 s. One run each of 916 reads, on four cores of a busy machine.

| Spare disk | Spare bytes | Photos unreadable at 30 / 50%, by the audit | Refused | Late | On time | Median |
|---|---|---|---|---|---|---|
| Copies (45f2cb21) | 0.73 | 1.34 / 8.3% | 9 | 5 | 98.5% | 813 ms |
| Copies and parity | 0.73 | 0.10 / 5.1% | 0 | 19 | 97.9% | 980 ms |

**Parity turns refusals into late answers, and here it lowered the share on time.** A rebuilt photo took about 4.5 s, and fewer photos had a fourth line to be read from.
I kept it for photos all the same. Hosts cannot tell a photo from a backup's small pack, which a restore needs, and a late photo is better than none.

An earlier run refused four reads that the audit called readable. The reader had given up on a stripe whose other blocks' holders slept, without asking for their spare copies. The run above came after that was changed.

In `town-evening` at `--scale 0.075`, the audit before the run found packs 2.6% unreadable at 30%, which is no gain, and originals 0.28%. That store is mostly one film and small files, and has few packs.
So the lab's mixed workloads say little of parity. The run itself was stopped, as its cores were saturated.

## A backup on one volume

The model meets both aims only with each backup on one volume. That was not taken, because its cost was not measured. A restore would have three uplinks by day where it has six, and one on a night of habits.
25 GB in three hours needs 18.5 Mbit/s, which about half of the town's lines cannot give alone. The largest volumes would also double, and they set the time of a repair.

## Gaps

A test of twenty hosts failed in 6 runs of 80: all had settled, and a block had one or two rows. The outside check had also seen a block with four rows have none 100 s later.
I took these for one fault. They were two.

- **Early stripes stayed thin.** A trace showed a maker holding its first round when three of 32 sponsors had answered. Those blocks got one row, and their stripe then counted as sound for ever.
  A young cooperative would have had the same. A round now takes thin stripes apart if that gains them half a row. Waiting for all sponsors would have mended only the test.
- **A round dropped old rows first**, to make room, and making the new ones can take days. A stripe is now retired first, and dropped once its blocks have all their new rows.
  That also keeps the old stripe of a block that is lost in between.
