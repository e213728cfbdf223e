Packages: index. Release: 0.5. Status: current.

# Laptops called their disks failing after a power cut

Found by [a run at full size](night-full-size.md#what-is-open), in which most rebooted laptops had a commit of over 5 s.

**Cause.** The index file was cold, so each lookup cost a seek, and a commit's own reads waited behind them all. Any commit of over 5 s was reported as a fault of the disk.

**Fix.** A start reads the file in order first, and a slow commit is reported only after a minute. [That was measured](index-cold-start.md#a-cold-file) in one store, and not again at full size.

**Tests.** `TestAStartReadsTheWholeFileIntoTheCache` and `TestABusyDiskHasNoFaultButOneThatHangsHas`.
