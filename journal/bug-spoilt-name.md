Packages: object, bucket. Release: 0.6. Status: current.

# A thief spoilt an unused bucket name for good

**Fixed.** [The fix for spoilt policies](bug-spoilt-policy.md) left it open.

**Cause.** A thief wrote a policy that claims a later era, under a name that is on no list. `rekey` finds only listed names. No request replaces such a policy by itself, as a device that is behind sees a later era too.

**Fix.** A seat takes no policy whose era its roster lacks. It may itself be behind, so it answers as one that is not ready, and an honest writer gets through once the news has arrived.
For what seats of 0.6 have taken, an attempt to make the bucket lists it, and `rekey` then replaces the policy.

The same kind had a second case: a policy with so many keys that no change fits. That cannot be a later device's, so if it has no grants to check, the first change now mends it unasked.

**Tests.** `TestANameThatAThiefHasSpoiltCanBeUsedAfterTheRevocation`, `TestANameWhosePolicyAThiefHasStuffedCanBeUsedAfterTheRevocation` and `TestASpoiltNameCanBeUsedAfterAnotherRekey`.

**Cost.** A seat decodes each policy once more. Just after a change of keys, a change of a policy waits until the seats have the new era.
