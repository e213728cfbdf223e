# The code of a bucket shared with everyone outlives a membership

**Found by** a model reviewer of the roster. The manual admitted it. It takes an altered program, and the help of a host or a present member. **Open: a code that everyone may use cannot be taken from one of them.**

**How it shows.** In `TestARevokedDeviceReadsNothingLaterInABucketSharedWithAll`, which is expected to fail, a guest's revoked device opens a later write.

**Cause.** The code is the key. Whatever a guest's device needs to open later writes, its thief has too, and the owner does not know who holds the code.

**What was weighed.** A later key must reach every other holder and not that one.

- A new code at every revocation or expulsion shuts all guests out until the owner hands it round. Among 4,000 members that is most weeks, and the bucket takes no writes until the owner runs.
- Wrapping the new key to every member makes the code needless. Then every member can read a bucket whose code went to a few, and each policy grows by hundreds of kilobytes.
- Wrapping it to the guests who have accepted is sharing by name, which exists and has no such gap.

`keyroute bucket unshare BUCKET --all` changes the key when the owner chooses.
