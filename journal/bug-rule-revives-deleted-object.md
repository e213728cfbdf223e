Packages: object. Release: 0.6. Status: current.

# A lifecycle rule brought deleted objects back

**Found by** a model reviewer, and shown on real processes by a model tester of erasure.

**How it showed.** A pass listed some markers as alone, and its laptop's lid closed. An undo on another device put versions back under them. When the lid opened, the rule removed the markers, and all 30 deleted objects answered 200.

**Cause.** The pass counted the versions under a marker from its listing. `Prune` checked only that the newest version was the same.

**Fix.** `Prune` never makes an older version current. It finds that out within the edit of the key's head, so no change can come between the check and the write.

**Test.** `TestARuleRemovesNoMarkerThatHasGotAVersionUnderIt`.

**Cost.** None: the edit already looked for the next version.
