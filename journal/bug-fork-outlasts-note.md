Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Given-up seats that had become sure went on serving after the rescue's note reached them

**Now.** Its expected failure was removed in 602618a6 (Delete rescue, with its fence, leases and hand-ins). The rest of this entry is from before that.

**Then open.** Found by a model tester of the latest fixes, on real processes. It is what [second-rescue-fork](bug-second-rescue-fork.md) leaves, and no regression.
It is wider than [cut-off-seats](bug-cut-off-seats.md) was said to be: the device need not be cut off.

**How it showed.** Of five homes, two were lost and the rest rescued. A key was overwritten and another added. All that had been on went off. The first two woke, two of the rescue's laptops were revoked from devices that had missed it, and the first two served.
Then the third holder of the rescue came on. 50 s later a device that had not used the bucket read the old value, got 404 for the added key, and had a PUT acknowledged. The writer's device got 503.
`status` advised `keyroute rescue`, which did not list the partition. That was so in 2 runs of 2. In one with a device that had the note on as the two woke, they gave 503.

**Cause**, by reading. The fence consults the roster's note only for seats in doubt. One that is sure ignores it on purpose, as [two homes can forge a note](bug-forged-rescue-note.md).
The survey takes no partition for given up while a holder is sure. A device does not compare the epoch that answers with its roster's note.

**Way out.** The tester killed and started both given-up nodes together, once. They then gave 503, a rescue went through, and the writes that were checked of both branches were there.

**Not tried.** It was found too late for a fix to be tested. Sure seats, or devices, could refuse whenever the roster notes a later rescue. That would turn these answers into an outage, but let two lying homes stop any partition at once.

**Test.** `TestGivenUpSeatsStopServingOnceTheNoteReachesThem` was the expected failure. It read the old value in 10 runs of 10, five minutes after the holder's return. It passed as often with the note there throughout, or with both nodes killed and started.
