Packages: lab. Release: 0.7. Status: current.

# The lab at the true size

## The problem

The lab's store was thin, its laptops had all the memory that they wanted, and its jobs had 9 seats where life has 19. So it hid the index's use of memory, the jobs that fail while laptops sleep, and the cost of upkeep.

## Memory

| Option | Why, or why not |
|---|---|
| Drop half of the index file from the cache every 2 s | It forgets hot pages as readily as cold ones. |
| `GOMEMLIMIT`, or `ulimit` | Neither counts the page cache, which is what runs out. |
| A control group for each laptop (kept) | The kernel evicts as it would in life. |

A page counts against whoever first touched it, so each disk is cooled after planting. The groups of version 1 were run. Those of version 2 have **not** been.
With 14 laptops and a cap of 100 MB, the five that were looked at peaked at 50 to 62 MB.

## The planter

It held each bucket whole, and ran a machine of 32 GB out of memory. It now keeps 8 bytes for each record of the buckets in hand, to sort them by hashed name, and makes 50,000 records at a time.
Upload IDs come from real upload keys. They used to sort as their records did, which spared the index the scattered writes that cost a copy most of its seeks.

Tiny blocks go through the product's own store, so the planter knows no file format. With `PutVerified`, 100,000 took under 12 s in memory, but had not finished on emulated disks after 200 s: each synced its folder.
`PutAwaited` syncs only through a hook, and planted 30,000 there in under 24 s, on five busy cores. **That is still six minutes for one laptop's true number.**

## Whole jobs

Real processes cannot hold 100 TB, so `keyroute-lab jobs` extends the town of `lab/repairsim`, which runs the product's placement, ration and stripes.
One of its blocks stands for 64 real ones. To ask only about that block's stripe flatters long jobs. So each real block is taken to be readable with its volume's share of readable blocks.
With three copies alone, it gives a photo the cube of the share asleep, as it must. It has **not** been held against the audit of a real run.

## Upkeep

The older model counted only verdicts: 20 GB a month for losses, and 284 for laptops that came back. `keyroute-lab upkeep` plays each event through the placement code, and counts every holder that lacks its copy.
It finds 16 and 217 for those, among more homes, and 194 more for revocations, replacements, habits and growth. It took 20 processor minutes.
The placement and parity that both models run have not changed since 0.6, so [the figures](../docs/figures/models.md) are that release's too.

## Several machines

Stolen time was counted as the machine's own load, and every machine got the same share. It is now reported apart, and homes are dealt by speed. A machine with no idle time is still invalid, whoever took it.
A run ends at the first 30 s that make it invalid. None of this has been run on real machines yet.
