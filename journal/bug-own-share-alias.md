Packages: object. Release: 0.4. Status: current.

# An owner who accepted their own code got a second name for the bucket

**Fixed. Found by** a model tester of the clients, on real processes.

**How it showed.** The owner ran `bucket accept` with their own code, and saw two buckets. `aws s3 mv` or `rclone move` from one to the other reported success, and left no file in either.

**Cause.** Accepting never asked whose bucket it was. Clients, and the gateway's guard against a copy onto itself, tell buckets apart by name.

**Fix.** Accepting an own bucket returns its own name. A second name that an earlier release stored is not listed, and answers NoSuchBucket.

**Test.** `TestAnOwnBucketHasOneName`.

**Cost.** A program that uses such a second name must be given the first.

**Rejected.** To compare buckets by id in a copy would not help rclone, which finds the file there already and only deletes.
