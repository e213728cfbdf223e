Packages: object. Release: 0.4. Status: current.

# An Abort and a Complete both succeeded

**Found** by a model reviewer of the gateway. In 14 of 60 races both were acknowledged, and the aborted upload replaced the object, or even a later PUT.

**Cause.** Each read the upload once, and then wrote. Nothing decided between them, or between two Completes.

**Fix.** Gateways agree on the upload's *ending* by Paxos, under a guarded name that is derived from the upload's: it is aborted, or completed from one list of parts. Aborts, Completes and the sweep all go through it.
A Complete then stores the object, and only then deletes the upload's record. Parts are swept only once that is gone, so a Complete that stopped anywhere can be repeated.
A Complete also refuses an upload of its bucket's earlier life, and is not answered from that life's tombstone.

**Test.** `TestAnUploadEndsOnce` stalls one request at every call to the index while another runs.
`TestOfGatewaysThatRaceOnLossySeatsOneEndsTheUpload` uses real seats. See also `TestNoCompleteSucceedsInTheBucketsNextLife`.

**Cost.** Two more rounds for a Complete or an Abort, one more tombstone for each upload, and two more reads for each part, which add no round.

**Tried and failed.** At first the ending also fixed the object's version, and anybody who met it stored the object: see [half-completed](bug-half-completed.md).
