Packages: block, repair. Release: 0.7. Status: current.

# Tests that changed with the fixes of blocks in 0.7

Their writer lists them, for a second reader to check.

| Test | Change | Why |
|---|---|---|
| `TestAWriterCannotFindTwoSetsWithOneDigest` | It finds two sets with one checksum, and demands that their digests differ. | Its search sorted by the checksum, and could never have shown more. |
| `TestDigestsAndUploadsMatchTheRecords` | Below a slice, it compares checksums, and demands that a range has the same hash alone and as a child. | Those hashes are no sums. |
| `TestAFirstTryFindsTheLeastLikelyLaptop` | Replaced by `TestAFirstTryDoesNotSayThatAllCopiesSleepWhileOneIsAwake`, which allows "not found yet" if the retry then succeeds. **Less strict.** | `TestAllAsleepIsPromptAndAsksFew` forbids a first try to ask everybody. |
| `TestARevokedWritersForkOfAnEarlierBlockIsLeftBehindOnlyInThreeOtherHomes` | With three versions among seven homes, `retire` now waits. It finishes in a new case, where the leaver's version has two homes. **Less live, and safer.** | [A tie is refused](bug-earlier-blocks.md). |
| `TestAFormerGuestCannotChangeWhatTheyUploaded` | It has three sizes, ranges and a second reader. Its guest stays a guest, which no reader looks at. | Two more tests have the guest leave the hashes out. |
| `TestAHostThatNeverStoresItsBlocksStopsCounting` | Three more liars, which also say that they have fetched when urged | |
| `TestAPeerCannotTurnItsTrafficOnAnAddressThatItDoesNotOwn` | It allows 1 MiB in all, where it allowed three times one packet. It also names the address in another way, and proves its own in between. **Less strict.** | The old bound [failed two tests of honest NATs](bug-mesh-unproved-address.md). |
| `TestAMembersLaptopCannotFillAnotherWithCopies`, `TestAMembersLaptopCannotTakeTheRoomForRepair` | They push blocks of today's format, and not of 0.4. | Only one laptop runs, so it now refuses those of 0.4 before any quota is reached. |
