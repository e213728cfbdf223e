Packages: object. Release: 0.6. Status: current.

# A version that the seats kept was listed, but was not current

**Fixed, unless the deleting node crashes. Found** by the checker's scene `voted`, on saturated cores. A delete by ID got 503 after the lock's date. Three minutes later the version was read by its ID and listed alone, but not as the latest, and a plain GET got 404.

**Cause.** One majority's counts ended the lock, so the head dropped the version. Another's did not, so [the filing was refused](bug-delete-as-lock-ends.md). Only the key's next write took the change back.
Why the counts were over 20 s apart was not traced. A seat counts an epoch only from when it hears of it, which in an idle partition may be at the first write.
That fits a later run of `calm -versions`, where a lock that was set 13 s after the start ended 8 s late, and one delete got 503.

**Fix.** The deleter takes its change back at once. To have readers do so too [was a mistake](bug-taken-back.md).

**What is left.** The version reads as deleted until it is taken back. To end its lock in a step of its own would prevent that, but a failed delete would then change what the version shows.

**Cost.** Such a 503 takes three more rounds.

**Tests.** `TestAVersionWhoseDeletionTheSeatsRefuseIsCurrentAgain`. `TestAVersionWhoseDeletionWasCutOffAndIsRefusedIsCurrentIfItIsListed` is the expected failure.
