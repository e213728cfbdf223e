Packages: repair. Release: 0.6. Status: current.

# `retire` said "safe to unplug" of last copies that it could not read

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A laptop could not open its blocks, for wrong permissions, and their other two holders had lost their disks. `retire` handed on none of ten blocks, and said that it was safe. The files were whole.

**Cause.** `Remaining` left out every block that was damaged, unreadable or missing from the listing, without asking whether any other laptop had it.

**Fix.** Such a block counts until three other homes list it, or the index calls it garbage. If its holders answer and no laptop lists it, `retire` fails and names the file. A block that can be read again has its volume compared at once.

**What was rejected.** Failing for any error of reading. One bad sector would then stop a retirement, although two other laptops have the block.

**What failed.** A model tester of this fix found two faults.
Half a block from a power cut, which no record named, made `retire` fail: it holds nothing up once the index calls it garbage (`TestAWriteThatAPowerCutToreHoldsNoRetirementUp`).
And once the permissions of catalogues were mended too, the blocks waited up to an hour for a census: `Remaining` now has their volumes compared.
A model tester of the fixes found that excusing every damaged file without a catalogue made `retire` say "safe" of a live last copy with one bad byte. Now only the index excuses one (`TestNothingIsSafeToUnplugWhileARecordMayNameADamagedLastCopy`).
So a torn write that no other laptop has still makes `retire` wait or fail while a host of its poll is silent, and fail in a partition's first generation, when the index calls nothing garbage.

**Cost.** A laptop with damaged blocks waits for their repair elsewhere. One with a last copy that cannot be saved must be revoked without retiring.

**Tests.** `TestNothingIsSafeToUnplugWhileItsLastCopiesCannotBeRead` and `TestAnUnreadableBlockHoldsARetirementUpUntilThreeOtherHomesHaveIt`. `TestUnreadableGarbageHoldsNoRetirementUp` is the control.
