Packages: index. Release: 0.4. Status: replaced by [waiting for the absent seat](index-no-leaps.md).

# A restart and then a shutdown left a will that named a dead laptop

**Fixed.** Found by a model tester of the core, on real processes. No release had wills.

**How it showed.** One of three laptops was dead, and a second slept. The third's node was restarted, and its laptop then shut down. In the morning the two refused everything, until a rescue.

**Cause.** The executor was the fellow that the stopping run had heard last. That run had heard neither, so the lower key won.

**Fix.** A host stores when each fellow of three seats went away, and names the one that went last (`moves/executor.go`). It passes over one that is revoked or judged gone.

**Test.** `TestAWillNamesTheFellowThatWentLast`.

**Cost.** One commit whenever such a fellow comes or goes. It is still a guess: the one that went last may be the one that [never returns](bug-executor-away.md).
