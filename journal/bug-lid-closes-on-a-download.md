# A download that could not finish began all the same

**Fixed in part.** Found by a model reader of the list of limits.

**How it showed.** An object whose last block was lost got 200, and broke off.

**Cause.** Later blocks were checked only if one of their holders slept, and only 32 of those that no holder listed.

**Fix.** Every range of over 2 MiB asks its holders what they list. All other blocks are probed, for up to 5 s. If holders that seem awake do not answer in time, nothing is probed, as that would add to an overload.

**Tests.** `TestADownloadThatLacksItsLastBlockFailsBeforeItsFirstByte` and `TestADownloadFromManySpareCopiesIsRefusedAtOnceForOneGap`.

**Cost.** Three small calls for each volume of such a range, beside its first block, and each reads a catalogue. A film that has only spare copies awake may start 5 s later.

**What is left.** A lid can close after the first byte. A range of up to 2 MiB is not checked while all its holders are awake, as every photo would wait for its last block.
