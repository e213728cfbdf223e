Packages: index. Release: 0.4. Status: current.

# One laptop with a full or sick disk stopped collection on every laptop

**Found by** a model tester of the blocks, on real processes.

**How it showed.** Thirty generations after a backup was deleted, all its copies were still on five disks, the full one's too.

**Cause.** Any ranked host whose copy of the index names an upload holds its collection up. A host that cannot write never gets the tombstones, and answered from its stale copy.

**Fix.** If it still names an upload after trying to catch up, and cannot write, it gives no answer, as a sleeper gives none. The collector still needs its four homes.

**Test.** `TestAHostThatCannotWriteHoldsNoCollectionUp`, in `internal/index`.

**Cost.** Such a host no longer protects a record that lying seats have hidden. Where it must keep its seat, as among three homes, collection still waits for its disk.
