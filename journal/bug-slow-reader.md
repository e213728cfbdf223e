Packages: s3. Release: 0.4. Status: current.

# A steady reader at 64 kbit/s was cut off as stalled

**Found** by a model tester of the clients. A player got 4 MB of 42, and then an error.

**Cause.** One deadline of two minutes covered a whole block, and Linux wakes a writer only when a third of its send buffer, of up to 4 MiB, is free.

**Fix.** Every answer is written in pieces of 128 KiB, each with its own deadline, and the send buffer is 256 KiB.

**Test.** `TestASteadySlowReaderIsNotDropped`. The tester's script got all 42 MB.

**Cost.** The smaller buffer may slow a client that is far from its gateway. A reader of under a few kilobytes a second still looks stalled.
