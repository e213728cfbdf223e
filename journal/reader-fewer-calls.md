Packages: block. Release: 0.3. Status: current.

# Fewer calls under load

## Problem

At 6,000 requests a second and full size (7aeadd9), half of the lab's machines ran out of CPU and the run fell to 24% on time. There were 12.5 calls for each request,
a third of them first contacts. The planner took a fifth of gateways' CPU. The simulator has no CPU and no handshakes over the trees, and at 4.4 times
the rate it had 99.99% of previews on time. So it could not show the collapse, but it could count calls.

## Options

The simulated evening at scale 0.12 and 4.4 times the rate, with about 19,000 reads. One run each. There are about 500 scored large reads, and two runs of like settings differed by two points.

| | Calls | A preview's p50/p99, ms | Large reads on time | Second copies in caches |
|---|---|---|---|---|
| Before | not counted | 198/573 | 95.5% | 40 MB |
| A second lender must be four times as useful, not twice | 86,000 | 202/582 | 98.9% | 34 MB |
| Instead, no stripes for small reads under load | 80,000 | 201/626 | 97.3% | 37 MB |
| Both, and no questions unless declined | 56,000 | 210/673 | 98.9% | 15 MB |
| And no wider search after a decline (754eb8a) | 48,000 | 210/650 | 96.9% | 12 MB |
| **Four times as useful, and no questions unless declined** (ab01edb) | 69,000 | 210/630 | 98.4% | 26 MB |

I first kept the version with the fewest calls, and was wrong. Those runs had 20 s of warm-up. A test with 8 s then failed, and over repeated runs of it a preview's p99 was:

| With cold caches | p99, ms |
|---|---|
| Before | 631-643 |
| The fewest calls | 781-1,157 |
| That, but waiting for other answers before joining a long queue (not committed) | 768-885 |
| That, but with stripes after a decline and the wider search (not committed) | 682-898 |
| **Stripes and the wider search back** | 666-771 |

Stripes matter under load because smaller replies overtake larger ones.

Two more changes have no figure, as only a collapse shows them:

- A read with silent holders asked every host to place 24, which is 21 first contacts. Past the spare hosts, that is now rationed unless presence says that the holders sleep.
- Every step planned the 32 oldest reads, and looked each source's path up again after 10 ms. A read without news now rests for 20 or 100 ms.

## What I did not gain

- **6,000 requests a second.** With enough machines, the version with the fewest calls no longer collapsed (d4b14ed), but was 92.7% on time and 75.5% by bytes. The first 10 s were the worst, at 85%, and the last 40 s were 96 to 98%.
  Hosts sent 397 MB/s and relays carried 124 MB/s. Large reads were 43% on time, and the worst gateway was behind a symmetric NAT.
- **4,500 a second** on the same version was 98.7% and 94.8% by bytes. The 2 GB film was 30% on time, mostly with every copy asleep: one copy of it takes its three holders five minutes of idle lines.
- **Hosts still send 0.6 bytes for each byte read.** Preferring lenders from a queue of 5 ms rather than 25 gave 0.59 against 0.63. About 45% of previews have no lender, and clips take two fifths of the caches.
- **A 1 MiB range** takes 405 ms in simulation before the index's round trip. Only a tenth have a lender at the usual rate. It needs more copies, and on paper, by the count of misses, a clip's fourth copy is worth about as much as the previews' fifth, which it would replace.
- **Relays** were 0.15 bytes for each byte at full size, and are the largest part of the distance to 1.32.

## The flaky test of overload

One run in ten served a large read late that should have been refused. The first holder's answer drew a pull a millisecond before the others said that they
were overloaded too. A large read now hears them first, and the test passed 40 times in 40.
