# Just after a removed laptop's disk was put back, `status` said to switch off the only copies

**Open.** Found by a model tester of the latest fixes, on real processes. It is a gap in [the fix for missing disks](bug-removed-disk-mended.md), and in part a regression.
Before that fix a listing was kept for only a minute, and the tester's script passed. But `status` then said "Nothing to repair" while the disk was still out, so the fix stays.

**How it showed.** A laptop started without the disk under `blocks/`, took a block into the bare mount point, and was revoked. Its keeper put the disk back. 90 s later no block had been fetched.
`status` said to mend the laptop if `status --all` found something missing or unreadable, and otherwise to switch it off. That found only objects short of a copy, as the laptop served them.
With it off, 10 of 23 acknowledged objects got 503, and `status` said "Nothing to repair". To wipe it then would lose them. That was so in 2 runs of 2. In a third it was left running, and its blocks had been copied 262 s after the disk's return.

**Cause.** The mount point got a mark of its own, which the disk hides, so the laptop goes on missing a disk. `serveHoldings`, in `internal/repair/salvage.go`, keeps a blind answer for five minutes while the laptop stays blind.
The hosts get the old digests, so they neither fetch the blocks nor report them as only on a removed laptop.

**What was tried.** With every answer kept for only a minute, the test passed 10 runs of 10. That was not landed. It only narrows the gap, as the hosts call once a minute, and it costs a pass over the disk each minute.
To close the gap, the laptop would list again when the missing mark changes, and `status` would withhold its advice until the hosts have acted on that answer. No time was left to write and test that.

**Test.** `TestADiskThatIsPutBackOnARemovedLaptopIsSoonCopied` is the expected failure. It failed 10 runs of 10. It passed as often with a wait of seven minutes, or of two after a restart of the node. It checks what the hosts know, not the words of `status`.
