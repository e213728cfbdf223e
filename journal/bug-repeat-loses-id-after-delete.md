Packages: object. Release: 0.6. Status: current.

# A repeated Complete loses its version ID once that version is deleted

**Fixed in 0.7. Found** by a model tester of the core. A gateway was paused during a Complete. The client repeated it through another, and deleted the version that it got. The first gateway woke and answered 200 with no version ID, and so did every later repeat. That befell 109 of 180 uploads, and none without the delete. A repeated PUT or DELETE loses its ID in the same way. No data is lost, and nothing is written twice.

**Cause.** A repeat knows that its write took effect, but learns the version's ID only from the listing, which no longer has it. `close` then stores that result over an earlier one that had the ID.

**Not chosen.** Keeping the earlier result would mend only one order of events. An ID has a serial number that only the head gave, so the other order needs a search of the head's history, which guests could not read.

**Test.** `TestARepeatedCompleteGetsItsVersionIDThoughThatVersionIsDeleted`.

**Fix.** A repeat now answers from [the record that its first attempt made](one-commit.md#repeats), and searches no listing.
