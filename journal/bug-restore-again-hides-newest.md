Packages: object. Release: 0.6. Status: current.

# A second run of a restore hid the newest version from `rescue lacking`

**Found** by a model tester of the operator's tools, on real processes.

**How it showed.** A first run wrote a key, and waited for another. The key's newest contents then went to sleep, and a run with `--anyway` put an older version in their place.
When the laptop woke, `rescue lacking` did not name the key, and `let-go` succeeded.

**Cause.** Each run marked the versions that it wrote as no longer lacking, although a later run may replace them until the bucket opens. It also marked one that it had left unwritten, as the name had a record already.

**Fix.** Only the run that opens the bucket marks anything, and only what the bucket then has. It clears other marks, which an unfinished run of 0.5 may have left.

**Cost.** One more pass over the found records, on the device. If the device stops before that, `rescue lacking` compares each of them with the bucket.

**What remains.** Such a mark of 0.5 stays if another device opens the bucket.

**Test.** `TestAVersionThatOnlyAnUnfinishedRestoreWroteIsLacking`.
The case of a name that had a record already was found by reading, and has no test.

**Two more leads** of that tester come from reading, and nobody has run them.

- A list of buckets that is made again may leave deleted buckets of healthy partitions out of `keyroute history` (`relist`).
- If an old whole copy is read after a newer one that is not whole, live objects may be set apart (`reading.note`).
