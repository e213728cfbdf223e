Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Lost laptops that returned one after another never handed in some members' writes

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A member had once revoked a phone, so her writes had to come back from two homes. Each of three lost laptops was switched on in turn, and none of her writes came back.

**Cause.** A seat remembered which home had shown a record only for the length of one offer.

**Fix.** While a partition is salvaging, its seats store the hash of each such record with the home that showed it. The second home may then come at any time, and the first may have been wiped.

**Test.** `TestLaptopsThatReturnOneAtATimeBringTheirWritesBack`.

**Cost.** A note for each such record, and about a million at most on a host, until none of its partitions is salvaging.

**Not covered.** The notes are not copied to new seats, so one host must have a seat at both returns. `status` does not say that records wait for a second home.
