Packages: index. Release: 0.4. Status: current.

# Any reply of the index could be 8 MiB

**Found** by a model reviewer of the design, as part of [stranger-memory](bug-stranger-memory.md). One lying seat could have a gateway hold that much for each call.

**Cause.** The index's methods named no limit for their replies.

**Fix.** Those whose replies have a bound name it: 1 KiB, or 1 MiB where a chain may come, and a record or a pack more where one is asked for.

**Test.** `TestAGatewayTakesNoReplyFarLargerThanARecord`.

**Not done.** Replies that list a partition's records or a host's partitions may still fill a message. A lying seat can still send 3 MiB for each read.
