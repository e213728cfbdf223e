Packages: object. Release: 0.6. Status: current.

# A failed PUT appeared after an acknowledged delete by id

**Found** by a model tester of the record of requests. A PUT of a new key failed with its record on one seat. `DELETE ?versionId=null` got 204 and a HEAD 404. A moment later the object existed.

**Cause.** A delete by id wrote nothing if the version seemed absent, so nothing outranked the failed record when it spread.

**Fix.** The head is written whenever the deletion of any id succeeds, alone or in a batch. That holds for every id, as a failed undo can bring back any version.

**Cost.** Deleting an absent version writes a record, as deleting an absent key does. If the key is absent too, it counts against the same allowance, and [ends the epoch](bug-repeated-delete-gets-507.md) when that is spent.

**Test.** `TestAFailedPutDoesNotAppearAfterADeleteByID`.
