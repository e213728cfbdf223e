Packages: repair. Release: 0.4. Status: current.

# `status` said that blocks were only on a removed laptop, long after they were repaired

**Found by** a model tester of the fix of [`removed-naps`](bug-removed-naps.md), which caused it. A laptop was revoked at night, and switched off for good. The sleepers woke and supplied every block, and the warning stayed.

**Cause.** A host remembered only which laptop had such blocks, and only that laptop's next list could clear it.

**Fix.** It remembers the blocks, up to 64 of each volume, and forgets each once it has it or an admitted host lists it.

**Cost.** Past 64 it is a sample, so the warning can end while other blocks are only on a removed laptop that sleeps. That laptop is still reported once it runs. Deleting the object does not end the warning.

**Test.** `TestBlocksThatCameFromElsewhereAreNoLongerSaidToBeOnARemovedLaptop`, which fails without the fix.
