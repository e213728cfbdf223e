# A write that failed can take effect after a later change of metadata

**Found** by the model that fixed [self-copy](bug-self-copy.md), as a cost of that fix. A PUT reached one seat and failed. A copy of the object onto itself was acknowledged, and the PUT then replaced it.

**Cause.** The copy's version lies just above its source, so that a write which is on its way wins. A write that has failed looks the same.

**Fix.** In part. The copy's reservation shows whether another has been made in the epoch since its source's. If so it reads from every seat (`Index.Surface`), and a write that lies on any takes effect first.
The copy then starts again from that.

**Test.** `TestAWriteThatFailedOnOneSeatTakesEffectBeforeAChangeOfMetadata` and `TestACopyOntoItselfStartsAgainFromAWriteThatCameBetween`.

**Cost.** After a failed or racing write of a key, copies of it onto itself get 503 while a seat is silent, until the seats change or the key is written.

**Not done.** The bug stays open for a write that no seat has yet, as one that is still in the network when its client gives up, which `TestAWriteThatIsHeldUpDoesNotReplaceALaterChangeOfMetadata` shows.
By reading, it also does for one of an earlier epoch that a single seat kept. To hear every seat for every copy would refuse them all while one of three homes sleeps.
What is undone is the metadata, by the contents or the deletion that the member had asked for before.
