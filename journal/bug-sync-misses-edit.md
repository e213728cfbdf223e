Packages: s3, object. Release: 0.4. Status: current.

# A file that changed during its upload was never backed up again by `aws s3 sync`

**Fixed.**

**Found by** a model tester of the clients.

**How it showed.** A page of a 60 MB file was changed in place during its upload of 27 s. Every later sync exited with 0, and the bucket kept the old contents.

**Cause.** A sync skips a file of the same size that is no newer than its object, and objects were dated when they were committed.

**Fix.** An object is dated by its CreateMultipartUpload, or by the arrival of its PUT or of a copy between buckets. The record also keeps the time of the commit, so a client that fetched the old version meanwhile, and sends its own time, gets no 304.
An upload is never dated [at or before the second of the version that it replaces](bug-same-start-304.md), unless it ends by then.

**Test.** `TestAnObjectIsDatedByTheStartOfItsUpload`. The tester's script passes.

**Cost.** Up to 10 bytes in the record of an upload that took over a second.
By reading the cli's rule: a sync between buckets that copies the old version during such an upload will later skip the new one, if it has the same size. One date cannot serve both, as in [sync-slow-clock](bug-sync-slow-clock.md), and the backup of a file was put first.

**Left.** The gateway cannot know of a change between the client's reading of a file and its request. Objects that were stored earlier keep their dates.
