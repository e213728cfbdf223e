Packages: index. Release: 0.6. Status: current.

# One flipped bit on each of two laptops stopped a bucket for good

**Found by** a model tester of the index, on real processes.

**How it showed.** Among four homes, two index files had rot in different records of one partition. After a restart the bucket answered 503 for as long as it was watched, though every record had three good copies.

**Cause.** Mending marks a whole partition blank if it has lost one record. A quorum takes at most one blank seat, and only a new epoch cleared the mark.

**Fix.** Mending notes the partition's digest from before the loss. If another seat is blank too, the seat copies from the others. It counts again once that digest shows that the lost records are back.
After a restart it also does once it has copied enough whole seats to have every acknowledged write. No quorum changes, and no call.

**What was rejected.** Treating mended files like moved ones, which count again once they have merged every seat. If the same write rots on both its seats, the partition would then go on without it.

**Tests.** `TestRotOnTwoSeatsMendsItself`, and `TestAWriteThatRotsOnAllItsSeatsIsNotCalledAbsent` for the refusal.

**Cost.** One more note in the index file, which 0.5 ignores.

**Not covered.** Among three seats, two that have each lost several records, and that both lacked other writes too, can prove nothing. The bucket then needs a rescue.
Among four, two seats that lose several records while they run and take writes wait until one of their nodes is restarted. A model tester of this fix found that.
