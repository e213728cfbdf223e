# A thief spoilt an unused bucket name for good

**Fixed in part: the name now needs a second `device rekey`.** [The fix for spoilt policies](bug-spoilt-policy.md) left it open.

**Cause.** A thief writes a policy that claims a later era, under a name that is on no list. `rekey` finds only listed names. An attempt to make the bucket lists it, but `rekey` then passed over a policy that said it was deleted.

**Fix.** `rekey` also replaces a spoilt policy of a deleted bucket. No request does so by itself, as a device that is behind sees a later era too.

**Tests.** `TestASpoiltNameCanBeUsedAfterAnotherRekey`. `TestANameThatAThiefHasSpoiltCanBeUsedAfterTheRevocation` is the expected failure.
