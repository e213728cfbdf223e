Packages: object. Release: 0.6. Status: current.

# A flipped bit among the found records made a restore put an older version in place

**Found** by a model tester of the operator's tools, on real processes.

**How it showed.** After `rescue read`, a bit flipped in the device's file. The restore left that record out as one that does not open, and exited with 0, although two laptops that answered had it whole.

**Cause.** A record was verified only when it was added, and was never fetched again.

**Fix.** Each gathering checks the signature of every record that a laptop lists and the file has. One that fails is fetched again.
At first that left out a record whose framing had rotted, which stopped the restore with a bare error. A second model tester found that.

**Cost.** A signature check for each record of each copy that is read. It was not measured. A rotten record that no answering laptop has is treated as before.

**Test.** `TestARestoreFetchesAgainWhatHasRottedOnTheDevice`.
