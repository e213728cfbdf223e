Packages: repair. Release: 0.4. Status: current.

# Repair stopped with the disks half empty

**Found by** a model tester of blocks. Four homes each had a 250 MB and a 50 MB laptop, and one was lost. 16 of 140 blocks stayed in two homes, while the home that should take them had 168 MB free on its other laptop.

**Cause.** A volume's ranking had one laptop of each home. When that one was full only another home could stand in, and with three homes left there was none. [`two-dead-laptops`](bug-two-dead-laptops.md) had the same cause.

**Fix.** `placement.Succession` goes on after the ranking with every home's other laptops. Comparisons, plans, third copies and handing on all follow it, and count homes, not hosts.
The ranking is its unchanged beginning, so no stored block moves. Readers and `status` already asked every laptop of the leading homes.

A host may also drop a copy that a better laptop of its own home has, if two other homes prove theirs too. Otherwise a home could keep two copies for good.
The invariant: of each home's best-ranked laptop that has a block, the best three never drop it.

A volume can then lie in parts on several laptops of a home, none of which has all of it. So where a host is full, a doubt is settled block by block from the hosts' lists.

| Option | Why not |
|---|---|
| Put a home's next laptop in the place of its first | In a large cooperative all of a dead laptop's blocks would cross one home's line, to a laptop that readers do not ask first. |
| Move a backup to another volume sooner | It spreads new data only, and helps no dead laptop. |

**Cost.** A block on a home's second laptop is read only after its holders have said that they lack it, or have stayed silent.

**Tests.** `TestAHomesOtherLaptopTakesTheRepairThatOneHasNoRoomFor`, `TestAHomesOtherLaptopStandsInAmongThreeHomes`, `TestAVolumeThatIsSplitInAHomeIsConfirmed` and `TestCopiesSettleInThreeHomesFromAnyStart`.
