Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Carriers that returned after a rescue did not hand in their writes

**Found by** a model reviewer of the index, in simulation.

**How it showed.** A parked partition was rescued from the day's copies. An hour after its nine carriers had returned, the night's write was still missing.

**Cause.** A host recognised a rescue by a leap of 2^20 from its own epoch. The leap starts from the survivors' epoch, which the carriers were ahead of.

**Fix.** Hosts compare how many rescues lie behind two epochs. A host with records also learns of a rescue from the answers to `index.muster`.

**Test.** `TestCarriersThatReturnAfterARescueBringTheirWritesBack`. The fix costs nothing.
