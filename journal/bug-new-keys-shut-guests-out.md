Packages: page. Release: 0.6. Status: current.

# The page promised new keys to guests who need a new code

**Found by** a model tester of sharing.

**How it showed.** After *Change my keys*, the guests of a bucket shared with everyone got 403.

**Cause.** New keys make a new code, on purpose. Only the command said so.

**Fix.** The page says so too, and after a revocation names the codes that the device has. A guest can be taken off the list there.

**Test.** `TestGuestsWithACodeAreSaidToNeedANewOne`.

**Cost.** None.
