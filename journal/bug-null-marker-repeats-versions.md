Packages: object. Release: 0.6. Status: current.

# A listing showed versions twice, if a page had ended at `null`

**Found** by a model tester of the record of requests. With versioning suspended, the key was written between two pages, and the second began again at its newest versions.

**Cause.** `NextVersionIdMarker` was the word `null`, and the write had moved that name to the top.

**Fix.** In a bucket with versioning, the marker is the version's own id of 32 digits, which the `null` version has too. `null` is still accepted as a marker, and means where that version is now.

**Cost.** The marker can differ from the last `VersionId` of its page.

**Test.** `TestAPageThatEndsAtTheNullVersionGoesOnFromThere`.
