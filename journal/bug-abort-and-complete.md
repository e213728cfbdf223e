# An Abort and a Complete both succeeded

**Found** by a model reviewer of the gateway. In 14 of 60 races both were acknowledged, and the aborted upload replaced the object, or even a later PUT.

**Cause.** Each read the upload once, and then wrote. Nothing decided between them, or between two Completes.

**Fix.** Gateways agree on the upload's *ending* by Paxos, under a guarded name that is derived from the upload's. Aborts, Completes and the sweep all go through it.
A Complete's ending has the object's reserved version, time, attributes and part numbers. Whoever learns it stores the object, and only then deletes the upload's record.
So a gateway may stop anywhere: a repeated Complete, an Abort, a new part or the sweep does the rest, and parts are swept only once the record is gone.
Others store the object just above the reserved version, so no two records share one, and a late finish replaces no later write.

If the object cannot be made, because a part was replaced in that instant or there is no room, an Abort ends the upload all the same and answers `NoSuchUpload`.
A Complete also refuses an upload of its bucket's earlier life, and is not answered from that life's tombstone.

**Test.** `TestAnUploadEndsOnce` and `TestACompleteThatWasCutOffIsFinishedByWhoeverComesNext` interrupt at every call to the index.
`TestOfGatewaysThatRaceOnLossySeatsOneEndsTheUpload` uses real seats. See also `TestNoCompleteSucceedsInTheBucketsNextLife`.

**Cost.** Two more rounds for a Complete or an Abort, one more tombstone for each upload, and two more reads for each part, which add no round.
After a Complete that got 503 or 507, the upload may take no more parts.
