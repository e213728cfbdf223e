Packages: files, page. Release: 0.6. Status: current.

# The page's Replace overwrote a version that the member had not been asked about

**Found by** a model tester of the clients.

**How it showed.** An upload waited out an outage, and then replaced what a guest had stored meanwhile.

**Cause.** Replace was a plain write.

**Fix.** A clash names the ETag that it met, and Replace is conditional on that. Another version brings the question back.

**Test.** `TestFilesAreStoredFoundRenamedDeletedAndBroughtBack`.

**Cost.** None.
