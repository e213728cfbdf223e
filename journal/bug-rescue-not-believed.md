Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A rescue that only half of the homes still hold is not believed

**Now.** Its expected failure was removed in 602618a6 (Delete rescue, with its fence, leases and hand-ins). The rest of this entry is from before that.

**Then open.** Found by the model that fixed [second-rescue-fork](bug-second-rescue-fork.md), in simulation.

**How it shows.** Three homes of five are rescued, and one of them is revoked. Only then do the two given-up laptops return. The two holders serve the devices that know them. The other two never follow, and a new device gets 503.
`keyroute rescue` finds nothing stuck, since the rescue's seats can carry on.

**Cause.** A hearing counts only the hosts and votes of the present ranking, so the rescue is no longer backed.

**Way out.** With one holder off the partition is stuck, and a second rescue keeps every write: `TestASecondRescueMendsOneThatOnlyHalfOfTheHomesStillHold`.
`TestANewDeviceBelievesARescueThatOnlyHalfOfTheHomesStillHold` was the expected failure.

**Rejected.** To believe a rescue because the roster notes it, or to count removed laptops' votes, would let colluders who can sign a plan take any partition. A hearing sees the same in both cases.

**On real processes.** A model tester of the fix met it after one revocation among five homes, in 2 runs of 4, and in the one run before the fix. The returned laptops' writes were not handed in, while `status` called the data safe. The way out worked, in one run.
That tester also saw five plans for a second rescue refused over three minutes, once, with every holder off and two laptops just added. With generations of 20 s none went through. Neither was traced.
