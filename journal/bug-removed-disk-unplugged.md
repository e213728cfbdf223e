Packages: repair. Release: 0.4. Status: current.

# "Nothing to repair" while a removed laptop missed the disk with the only copies

**Found by** a model tester of the operator's tools. A laptop started without the disk under `blocks/`, and was revoked. `doctor` found nothing, `status` said "Nothing to repair",
and `status --all` said to store again what was whole on that disk. The laptop was wiped on that word, with 10 of 13 objects.

**Cause.** Only `retire` asked whether every disk was in sight ([retire-unplugged](bug-retire-unplugged.md)).

**Fix.** `internal/repair/sight.go` says whether a host can show all its blocks: its disk works, is in sight and was listed whole, and on a removed laptop no file is damaged.
A removed laptop that cannot keeps `status` at "Unknown" until it is mended or switched off. `doctor` reports it, and `status --all` does not call a block lost that it may have.

**What lost.** Withholding the answer for an admitted laptop too. One whose disk was replaced looks the same, and refills unaided. It is only named.

**Cost.** After a disk was replaced, `doctor` reports trouble until the keeper deletes the file that it names. One damaged block on a removed laptop gives "Unknown" until it is switched off.

**Tests.** `TestARemovedLaptopWhoseDiskIsGoneForGoodGivesWhatItHas`, `TestARemovedLaptopWithADamagedBlockSaysSo`, `TestAMissingDiskIsNamed` and `TestNothingToRepairNeedsEveryCopyAccountedFor`.
The tester's script passes.
