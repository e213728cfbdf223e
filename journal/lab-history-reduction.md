Packages: lab. Release: 0.1. Status: current.

# Shortening histories before porcupine sees them

**Problem.** Each key must be shown linearizable after every run, and the search is exponential in the
operations that overlap. A failed write overlaps everything after it, since it may surface at any time.

**Measured**, on histories from a simulated true register (`busy` in lab/history/history_test.go):

| History | Porcupine on the raw history | After reduction |
|---|---|---|
| `evening-peak`, 2% of writes failed | its most written key (53 operations): 0.17 ms | all 591,459 records: 0.20 s |
| `contended`, 30% of writes failed | its most written key (6,170 operations, 881 writes): undecided when stopped at 5 s | all 31,915 records: 8 ms |
| `contended`, 20% failed, a new-then-old pair of reads planted at the end of each of the 40 keys | not run | all 40 caught in 0.39 s |

**Wrong guess.** I expected `evening-peak`'s hot keys to be the hard case. They are never overwritten, so
one comparison decides each read. The reduction matters only under contention with failures, which is
where an index bug would show.

**Options.** A zone test for registers with unique values needs no search, but a delete writes the same
value, absence, many times. A timeout alone would leave the most interesting keys unchecked. So porcupine
keeps the verdict, on a history with the same answer: one read stands for all reads of a version; unread
puts go if they can hide behind another write or at the end; reads of absence go if another is tighter;
failed deletes take effect in the order they began. Plainly stale reads are named first, because "no order
exists" does not tell anyone where to look.

**Why trust it.** 50,000 random small histories, at least a tenth of them illegal, get the same verdict
from the reduced and the raw search. A key that still times out makes the report invalid, never clean.

**Listings** give only a size and an ETag. A write that got no reply has no known ETag, so an entry that
fits several such writes is left out. That can miss a fault but cannot invent one.
