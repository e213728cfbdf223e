Packages: object. Release: 0.6. Status: current.

# A change that another request had taken back was acknowledged

**Found** by a model tester of the first fix of [half-deleted-version](bug-half-deleted-version.md), with one laptop's clock 5 minutes slow. A delete by ID got 204, and the version stayed. A new retention got 200, and a plain delete then erased the version.

**Cause.** That fix had any reader take back a change that the seats refused. Its writer then found it gone from the head, and took that to mean that it was filed.
A rival writer could always do the same, which the test below shows.

**Fix.** Readers take nothing back, as they would mislead a gateway of 0.5 too. Seats can differ only on a change that ends or weakens a retention which has run out.
After one of those, the writer writes the head once more, and reads the version's record. It answers 503 unless both show the change. A rival reads that record under its own reservation before it takes a change back.

**Cost.** Such a change takes three more rounds and one more record. It gets 503 if a rival changes the version again meanwhile. A gateway of 0.5 can still be misled by a rival writer, as in that release.

**Test.** `TestAChangeThatARivalHasTakenBackIsNotAcknowledged`.
