Packages: index. Release: 0.4. Status: current.

# Deleted data was never collected if three laptops were shut down every night

**Fixed.** Found by a model tester of the core, on real processes.

**How it showed.** Three laptops ran for two thirds of a generation each day. After eight generations awake the partition was still in its first, and every deleted block was on the disks.

**Cause.** An epoch hands its time awake to the next, from its proposer's memory. With three laptops no epoch ends in the evening, and the morning's proposer had only just started.

**Fix.** A host stores its time awake in each epoch, at a stop and 96 times in a generation (`moves/awake.go`). It counts only its own runs in that very epoch, so it can err only low.
With the tester's script the blocks went after 3.9 generations awake.

**Test.** `TestGenerationsPassThoughNoRunLastsOne`, with shutdowns and with power cuts.

**Cost.** A commit of up to 20 KB every 15 minutes, and at a stop.
