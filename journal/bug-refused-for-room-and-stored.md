Packages: object. Release: 0.6. Status: current.

# A PUT that got 507 could be stored all the same

**Found** by a model tester of the core. Such PUTs were absent from a listing, and present 32 s later.

**Cause.** Each seat judges the room by itself. One took the record while the others refused it, and they copied it later. The gateway answered as soon as most had refused.

**Fix.** After such a majority the gateway waits up to 3 s for the other seats. It gives 507 only if every seat has refused every record of the write, alone or in a batch, and no call's answer is missing.
Otherwise it gives 503, with the same cause and the words that the write may still take effect. No call or format changes, so it works with seats of 0.5.

**What was rejected.** To end the epoch and look would give a certain answer. But a client that keeps trying a full index would then keep holding up everybody else in the partition.

**Cost.** A few writes get 503 just as the index fills. While a seat is away, all that find no room do, after 3 s. A batch of which a majority takes nothing waits up to 150 ms for the other seats.

**Test.** `TestAWriteThatIsRefusedForRoomIsNotStored`.
