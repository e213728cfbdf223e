Packages: repair. Release: 0.4. Status: current.

# Just after a removed laptop's disk was put back, `status` said to switch off the only copies

**Fixed.** Found by a model tester of the latest fixes, on real processes. It was a gap in [the fix for missing disks](bug-removed-disk-mended.md), and in part a regression.
Before that fix a listing was kept for only a minute, and the tester's script passed. But `status` then said "Nothing to repair" while the disk was still out, so the fix stays.

**How it showed.** A laptop started without the disk under `blocks/`, took a block into the bare mount point, and was revoked. Its keeper put the disk back. 90 s later no block had been fetched.
`status` said to mend the laptop if `status --all` found something missing or unreadable, and otherwise to switch it off. That found only objects short of a copy, as the laptop served them.
With it off, 10 of 23 acknowledged objects got 503, and `status` said "Nothing to repair". To wipe it then would lose them. That was so in 2 runs of 2. In a third it was left running, and its blocks had been copied 262 s after the disk's return.

**Cause.** The mount point got a mark of its own, which the disk hides, so the laptop goes on missing a disk. `serveHoldings`, in `internal/repair/salvage.go`, kept a blind answer for five minutes while the laptop stayed blind.
The hosts got the old digests, so they neither fetched the blocks nor reported them as only on a removed laptop.

**Fix.** The laptop lists its disk again whenever the reason for its blindness changes, and that reason names the missing mark.
The hosts call only once a minute, so the advice of `status` now also keeps the laptop on while `status --all` finds anything short of a copy.

**Rejected.** To keep every answer for only a minute costs a pass over the disk each minute, and only narrows the gap.

**Test.** `TestADiskThatIsPutBackOnARemovedLaptopIsSoonCopied` failed 10 runs of 10 without the fix. It checks what the hosts know, not the words of `status`. No fresh tester has tried the fix.

**Cost.** One more pass over the disk for each such change. A copy that is short for another reason also keeps the laptop on.
