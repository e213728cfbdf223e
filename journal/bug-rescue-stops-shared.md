Packages: object. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Signing a rescue stopped a guest's healthy shared buckets

**Fixed.** Found by a model tester of the late fixes, on real processes. It came with the fix of [rescue-ghost-bucket](bug-rescue-ghost-bucket.md), and was never released.

**How it showed.** Most seats of a guest's catalog were lost. The guest's running device went on using shared buckets, until members signed the rescue. It then gave 503 for them, for 96 s.

**Cause.** The device dropped a shared bucket from memory as soon as its roster noted the catalog's rescue. That is before the rescued seats serve, by up to a day.
An owner's writes had the same fault in a milder form: each that [tried to list its bucket again](bug-rescue-unlists-bucket.md) waited 5 s.

**Fix.** A shared bucket is dropped only once the catalog has said that it lacks the entry. For both kinds of bucket, only the first request after a rescue waits for the catalog, for 5 s at most. Later ones try again in the background.

**Test.** `TestBucketsGoOnWhileTheirCatalogsRescueWaits`, which failed without the fix for both.

**Cost.** If the rescue has lost the acceptance of a bucket, and the first look failed, requests succeed until a later look has ended. Their writes are in the owner's bucket, and accepting it again shows them.
An owner's device that is stopped right after a write may not have listed the bucket again, which its next write then does.
