Packages: object. Release: 0.4. Status: current.

# A deleted share came back to a guest's list when its owner used the name again

**Found** by a model tester of the later fixes. The owner deleted a shared bucket and made a private one of that name. The guest's ListBuckets named it again, and every request got 403.

**Cause.** A guest's list leaves out a bucket that seats call [deleted](bug-dead-share.md), and keeps one whose grant has only ended. The new bucket has the same id, and looked like the second kind.

**Fix.** A guest's entry names the bucket's floor, which rises with each deletion, and a refusal names the present one. A listing that finds the bucket shared again, or an entry from an earlier release, brings the entry up to date.

**Test.** `TestADeletedShareStaysOffTheListWhenItsOwnerUsesTheNameAgain`.

**Cost.** None. An entry from an earlier release whose bucket has already been made again stays listed, until the guest deletes it.
