Packages: status, repair, statefile. Release: 0.7. Status: current.

# Four things that nobody had seen were reported as safe

**Fixed.** **Found by** a model, which read each place that says "safe" and each reader of a file of state. They were shown in tests of the packages, and not with real processes.

| What was unseen | What was said | Now |
|---|---|---|
| A laptop had yet to look at what a lost one held, so its count of short blocks was zero. | May it be switched off? "Yes, for a while." | "Unknown" |
| A large bucket's sample had only empty objects. | "Nothing to lose yet" | "Unknown", with the command that looks at all |
| `repair/short.v1` was damaged. | Nothing to repair, until the volumes had been compared again | The host is checking, and then doubts every volume. |
| `repair/damaged.v1` was damaged. | A rotten copy counted until the scrub came by, in up to 30 days. | The scrub reads the disk 64 times as fast, once. |

**Cause.** An answer began as good, and each known worry took that back. And [a damaged file counted as a missing one](bug-state-rots.md).

**Fix.** `status.allGood` combines findings whose zero value is unknown. `statefile.Load` returns absent, damaged or present.

**Left.** A damaged `short.v1` also forgets which blocks were seen only on a removed laptop. They are seen again when that laptop next answers.

**Tests.** `TestALaptopMayBeSwitchedOffOnlyOnGoodNews`, `TestASampleOfEmptyObjectsIsNotNothingToLose`, `TestADamagedFileOfDoubtsIsNoAllClear` and `TestRotIsSoonFoundAgainIfItsFileIsDamaged`.
