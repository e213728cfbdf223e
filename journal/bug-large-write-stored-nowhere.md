Packages: object. Release: 0.6. Status: current.

# A write of thousands of parts got 200, and was stored nowhere

**Found** by a model tester of the core, with copies and Completes of 10,000 parts. It came with the fix of [two-large-versions-loop](bug-two-large-versions-loop.md), and was in no release.

**How it showed.** Another device changed the tags of a key's large version while a large copy replaced it. The copy succeeded with no version ID, and the old version stayed current.

**Cause.** The copy's draft carried the rival's change, and so did not fit. By the time that was tested, the gateway knew the change as filed, and took it for the copy's own.
It wrote that change to its version's record, and called the copy done.

**Fix.** The draft itself shows which changes it has taken over. A change goes straight to its record only if the edit does nothing else.

Two more faults kept such objects from being stored:

- A write gave up its reservation in order to file a rival's change, and began again with no bound. So it waited for as long as the rival went on. It now files under its reservation, and begins 32 times at most.
- 10,000 parts in eight volumes each, with SHA-256, passed the size of a record, and got 503 at every try. The parts' checksums are now left out of such a record.
  One that is still too large gets `EntityTooLarge` before its upload has an ending. That takes about 13 runs of volumes in each of 10,000 parts.

**Cost.** No format changes. Each write encodes its detail once more.

**Tests.** `TestALargeCopyIsNotTakenForARivalsChange`, `TestALargeCopyGetsPastADeviceThatKeepsTagging` and `TestTheMostPartsWithChecksumsAreStoredHoweverWidelyTheyAreSpread`. Each fails without its fix. None was repeated on real processes.
