Packages: index. Release: 0.6. Status: current.

# A seat that fell behind kept every write waiting

It was found [while the index file was measured](index-store.md).

**How it showed.** A seat whose disk was slower than the others' held 16 KiB for each write in its queue. The others acknowledged those writes, so nothing slowed the writer down.

**Cause.** A queued write was carried out although its gateway had long stopped waiting.

**Fix.** When its turn comes, a request is dropped if it is over 2 s old and its sender has left. That costs the disk nothing, so the queue holds little more than the writes that somebody awaits.
A cap on their number had failed bursts from one gateway, which this does not.

**Cost.** The seat must copy those writes later.

**Test.** `TestASeatThatFallsBehindDropsTheWritesThatNobodyAwaits`. The memory itself was not measured again.
