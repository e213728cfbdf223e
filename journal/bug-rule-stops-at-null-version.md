Packages: object. Release: 0.6. Status: current.

# No lifecycle rule acted on a key with an old `null` version from a suspension

**Found** by a model tester of the core. Once that version was due, the key's old versions piled up, and its current one never expired. It came with the fix of [rule-erases-protected-version](bug-rule-erases-protected-version.md).

**Cause.** The rule listed the version as `null`. The check within the head's edit saw it under its 32 digits, did not find it among those that were due, and called the whole batch off.

**Fix.** A delete's condition sees each version under the ID that clients do.

**Cost.** None.

**Test.** `TestAnOldNullVersionFromASuspensionIsErasedLikeAnyOther`.
