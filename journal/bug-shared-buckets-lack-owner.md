Packages: page. Release: 0.6. Status: current.

# Two shared buckets of one name looked the same

**Found by** a model tester of the page.

**How it showed.** Two members each shared "album". Two computers of one name looked the same too.

**Cause.** Only names were shown.

**Fix.** A shared bucket shows its owner and the guest's rights. A reader is not offered Add, Rename or Delete. The questions about a computer show the start of its key.

**Test.** `TestABucketIsSharedByNameWithAMemberWhoIsAway`.

**Cost.** None.
