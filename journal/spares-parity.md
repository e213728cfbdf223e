Packages: repair. Release: 0.3. Status: replaced by [stripes](stripes.md).

# Parity against spare copies

## Problem

When all objects are alike, 0.75 spare bytes buy a fourth copy for 72% of them. That leaves 1.3% unreadable with 30% asleep, or about
99.2% on time over an evening, against a target of 99.3%. Parity should do far better with the same disk.

## The trial

58c3566 has it: `go test ./internal/block/read -run ParityAgainstSpares -parity`. Stripes are coded with `klauspost/reedsolomon` and read through the real
reader and calls, on the shaped test network: 180 laptops, a virtual clock, one seed, the same laptops asleep throughout. Every data part keeps three copies,
in a volume of its own. The test places the parts itself and knows who sleeps, so it leaves out the writer, the record and any late news of sleep.

Share on time at 30 / 50 / 70% asleep:

| Design | 3 MB photos (2,700 reads) | Their median, 30% | 128 KB ranges (4,800 reads) | 1 MB ranges (700 reads) |
|---|---|---|---|---|
| Three copies | 97.0 / 84.3 / 61.0 | 967 ms | 97.4 / 87.4 / 65.3 | 97.4 / 87.6 / 64.6 |
| **Spare copies, 0.72** | 98.7 / 89.4 / 67.4 | 854 ms | 98.4 / 91.9 / 73.3 | 98.6 / 91.8 / 73.3 |
| 4 + 3 parity parts, one copy each | 99.8 / 91.3 / 50.0 | 587 ms | 99.9 / 96.2 / 73.5 | 100 / 96.1 / 73.6 |
| 4 + 1 parity part, three copies | 99.0 / 86.7 / 42.7 | 572 ms | 99.7 / 94.9 / 70.6 | 99.7 / 93.9 / 69.6 |

I expected ranges to be late when rebuilt from four times the bytes. They were not: four parts come from four uplinks at once.
Photos are also faster by day, for the same reason.

## Decision

**On a store of like objects parity is better up to half asleep, and it is not in the product.** The two targets for such evenings will be missed by
about a tenth of a point for want of it.

- In the usual store there is no disk left for it. `cold-peak`'s previews take nearly the whole budget, and at 45 TB the disks have room for 0.56 bytes for each byte, of which small objects take 0.3.
- It fixes at writing time what the ration decides later. Only the writer can sign a parity part, so it can be evicted but never remade, and existing data never gets any.
- It costs the member's uplink 75% more for 4 + 3, or 25% for 4 + 1.
- It spreads an object over five to seven volumes, where a backup needs to be on two.
- A spare copy becomes a required one when a holder is lost. Parity does not shorten a repair.

If stores turn out to be mostly photos, build 4 + 3 for shared buckets, with the tally telling writers when the budget allows it.

Later, [hosts were given the job](parity-by-hosts.md), which answers the second, third and fourth of these.
