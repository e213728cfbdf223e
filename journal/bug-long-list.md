Packages: repair. Release: 0.4. Status: current.

# A volume of over 100,000 blocks was listed only in part

**Found by** a model tester of blocks, by reading.

**Cause.** A list was cut at 100,000 entries, always from the first ranges that differed. If those never came to agree, as with garbage on one host, the rest was never repaired or handed on.
The host could also say that it had all of the other's blocks, having seen only that part.

**Fix.** A list comes in pages of whole ranges. A host takes up to four, which start at a random range, and confirms nothing by a list that is still incomplete.

**Test.** `TestAVolumeOfMoreBlocksThanOneMessageListsIsListedWhole`. It makes the list up, and was not tried with real files.
