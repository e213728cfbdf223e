Packages: index. Release: 0.4. Status: current.

# After every laptop was restored, `status` did not say why buckets had stopped

**Fixed.** Found by a model tester of the operator's tools, on real processes.

**How it showed.** Three laptops were restored from backups. Reads got 503, and for four minutes `status` and `doctor` gave no advice, though `rescue` found the partitions stuck.

**Cause.** A host learnt that a seat was blank only by proposing, and a blank seat never proposes.

**Fix.** At each check, a host asks the other seats of two partitions in which it is blank (`moves/halted.go`). With the tester's script, `status` advised a rescue after 73 s.

**Test.** `TestARescueIsAdvisedOnceEverySeatHasBeenRestored`.

**Cost.** The advice waits for a minute after the last seat has come up, as [files that were only moved](bug-copied-folders.md) may count again.
