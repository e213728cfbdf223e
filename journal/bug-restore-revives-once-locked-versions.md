Packages: object. Release: 0.6. Status: current.

# A restore revived deleted versions that had once had a lock

**Fixed.** Found by a model tester of the operator's tools, on real processes.

**How it showed.** A hold was lifted, the version and its bucket were deleted, and the name was used again. A restore then brought the version back, with its hold.

**Cause.** A locked record outlasts its bucket's floor, in case a thief has raised that. The restore applied the rule to every kept record, so the locked one counted and its tombstone did not.

**Fix.** The rule holds only for a name's highest record, or for a compliance lock that is still in force.

**Test.** `TestACopyRevivesNoVersionThatWasLockedInAnEarlierLife`.
