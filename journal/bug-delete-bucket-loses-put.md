Packages: index, object. Release: 0.4. Status: current.

# A PUT and a DeleteBucket both succeeded, and the object was gone

**Found** by a model tester of the index. With one slow disk and a second of lost packets, it happened in 19 of 32 races.

**Cause.** The look for live records has two rounds. The first hears only seats that have the closing. The second, a read of each name, heard any majority.
One seat of that was still syncing the write, and so had neither it nor the closing. It said that there was no record, and then acknowledged the write without the closing's mark.

**Fix.** The read, too, counts only seats that have the closing (`Round.Policy`). Such a seat has committed every write that it answers without the mark,
so any write that a majority answers so is seen. That covers a read's write-back as well.

**Test.** `TestADeletionDoesNotMissAWriteThatASeatIsStillSyncing`.

**Cost.** A deletion may wait for a slow disk.

**Not done.** To trust the version that a seat names would let one lying seat keep any bucket from being deleted.
