Packages: object. Release: 0.6. Status: current.

# After an overwrite, a repeated Complete lacked the first answer's checksum

**Found** by a model tester of the core, on 0.5 too.

**Cause.** The repeat took the checksum from the current object.

**Fix.** The upload's tombstone keeps the object's attributes, but for the checksums of its parts. Release 0.5 ignores them.

**Cost.** The tombstone is larger by that much.

**Test.** `TestARepeatedCompleteGetsTheChecksumOfTheFirst`.
