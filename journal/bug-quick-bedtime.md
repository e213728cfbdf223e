Packages: index. Release: 0.6. Status: open.

# Lids can close faster than seats move

**Fixed in part.** A [run of the lab](night-full-size.md#the-true-store-at-a-tenth) found it. This also covers `hot-bucket-overload` and `overload-no-recovery`.

**How it shows.** On busy spinning disks, no change of seats ends before a majority sleeps, and the bucket stops until morning.

**One cause.** A change takes several commits in a row, and each queued behind all the writes, copies and sweeps that were waiting.

**Fix.** The steps of a change, and the copies that it waits for, go first at the store. Queued writes that nobody awaits [are dropped](bug-lagging-seat-memory.md).

**Test.** `TestAChangeOfSeatsGoesBeforeTheDisksBacklog` gives each disk 40 s of waiting work. The lab's run has not been repeated.

**What is left.** Priority cannot help if each commit is slow by itself. With commits of 6 s, a change needs over 24 s, and its proposer sleeps first. Nor can it help if seats sleep faster than the records can be copied.
`outpaced_test.go` in `internal/index` has an expected failure for each.
