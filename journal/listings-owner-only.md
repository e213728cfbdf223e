Packages: bucket. Release: 0.5. Status: current.

# Only the owner sorts a bucket

**The problem.** Seats cannot read a snapshot's pages, so a guest who wrote them could hide or invent names. [0.4's answer](bug-writer-edits-listing.md) had the owner read every record once a guest had folded 32 changes.
A model tester measured that: after a guest stored 100 objects in a bucket of a million, the owner's LIST got 503 twice, answered after 113 s, and took 550 MB. Guests of a bucket of over 4,096 records still believed each other.

## Options

| Option | Result |
|---|---|
| The owner checks a guest's runs and merges against the records that changed, and countersigns | This was the plan. It was not built, for the reason below. |
| A reader checks a guest's run by its digest | The digest adds up, so a writer who chooses many entries can meet any sum. It also covers stamps, and not names. |
| **Guests make no snapshots.** The owner's devices add the changes themselves. | Chosen |

To check a run, a reader must fetch every record that it claims to hold, and must know that none is left out. With those in hand it has no use for the run.
So until the owner has countersigned, a guest's work serves only readers who believe it, and the aim was that nobody does. And the owner who checks a run has done all the work of making it, but for the upload.
Checking would also have needed the seats to keep two sets of marks, and the packs of both snapshots.

## What that costs, and what was added for it

The changes now pile up until one of the owner's devices looks. Two things bound that.

- **Guests ask.** From 64 changes on, a guest sends the owner's devices a hint. A timer on the owner's side would have had every device read its catalog and policies all day, for buckets that mostly never change.
- **A backlog comes in parts.** One answer holds 2,048 changes, and beyond that 0.4 read the whole bucket. Now the reader asks for 16 or 256 ranges of hashed names.
  Seats have no digest of the snapshot for a range. But a range's digest, less its changes, is the same at every honest seat and at all times, and those of all ranges must add up to the snapshot's.

A change comes from every seat and a record from one, so the parts are used only while the bucket has four records for each change. That ratio is an estimate from the sizes of the messages.
Beyond it the guests wrote much of the bucket anyway, and the reader follows all the records.

**What got worse.** A crowd that lists a bucket which guests have filled, with its owner away, now fetches every change where it used to believe a guest's snapshot.
For 400 fresh devices and 3,000 keys, 0.4's check of that kind took up to 26 s. That has not been measured again, nor has a million keys.

**Tests.** `TestNobodyBelievesAGuestsSnapshot`, `TestAGuestsWritesCostTheOwnerOnlyThoseChanges`, `TestTheOwnersDeviceAddsWhatGuestsWrite` and `TestGuestsListALargeBucketFromItsBacklog`.
