Packages: s3. Release: 0.4. Status: current.

# An overwrite through a slow clock is never copied by `aws s3 sync` between buckets

**Fixed in 0.7** for wrong clocks on gateways and clients. The rest is [a limit](../docs/limits.md#sync-goes-by-dates).

**Found by** a model tester of the clients.

**How it shows.** A guest whose clock is an hour slow replaces a file by one of the same size. Its date goes back, and the owner's next sync to another bucket skips it. GET, the ETag and conditional reads are right.

**Cause.** An object is dated by its writer's clock, and the sync compares that with the date of its earlier copy.

**Why 0.6 left it.** The mirror needs a date after that copy's, so by the owner's clock. The guest's own backup needs a date before the file's next change, by the guest's clock, or [that change is never sent](bug-sync-misses-edit.md).
An hour apart, no date is both. The writer's clock keeps right the commoner of the two, and the one whose source has no other copy. A date just after the replaced version's would still lie before the mirror's copy.

**Test.** `TestAnOverwriteThroughASlowClockIsNewerThanAnEarlierCopy`.

## In 0.7

Each reservation carries the seats' time. The gateway shifts its own clock by the least that makes the two agree, given how long the round took, and dates objects by that. A client's clock dates nothing.
That also ends a wider fault of 0.6, in which a client ten minutes slow backdated an overwrite although every node's clock was right.

| Considered | Why not |
|---|---|
| A copy that `aws s3 sync` makes keeps its source's date | It would go by `User-Agent`. For every copy, it would depart from S3. |
| A key's date never falls | An overtaken upload would be dated after an edit of its file. |
| Refuse an upload that another has overtaken | Racing plain writes would get 503. |
| Refuse a gateway whose clock is wrong | If it is the laptops that are wrong, nobody could write. |
| Take the seats' time as it is | It is up to a round old, so right clocks would be set back at random. |

**Cost.** No round. The fault that [0.6 chose to avoid](bug-offset-hides-changes.md) is back: a folder sync from a computer with a slow clock misses an edit that keeps the size, if it is made within that error of the upload. So it does on Amazon S3.
If most of a bucket's seats are wrong, all its dates are.

**What is not shown.** Amazon's manual says that a multipart upload is dated by its start. It does not say that of a single PUT. Keyroute dates both so, which it has promised since 0.5.

**Tests.** `TestAnObjectIsDatedByTheSeatsWhateverItsGatewaysClockSays`, `TestAClientsClockDatesNoObject`.

## What was left

A step of the gateway's clock during a PUT misdated it. Its start is now counted back from the seats' time, on the clock that cannot be set. `TestAStepOfTheGatewaysClockMisdatesNoUpload` shows that.

A mirror that is made during a PUT needs a date at its end, and an edit during it needs one at its start. MinIO 2025-01-20 takes the end: with the aws cli 2.36 its mirror was right, and the edit was lost. Keyroute keeps the start, as a lost backup is worse than a stale mirror.

| Considered | Why not |
|---|---|
| Date a PUT by its end if it keeps the size | Those are just the files whose edits a sync can miss. |
| A copy keeps its source's date | Lifecycle rules would erase it early, and an old object that is copied back would hide from the next mirror. |
| A copy leaves a mark, for which the PUT is refused | A guest who may only read can leave none, and nor can a copy by GET and PUT. |
| A slow PUT announces itself, and copies wait | It takes another read for each such PUT and each copy, a lease for PUTs that die, and copies that are dated some seconds early. It was not built. It would mend copies within the cooperative, at those costs. |

## A mirror and a single PUT

That case was listed as `mirror-misses-an-upload`. It was moved among the faults of other programs, by a run against other servers, and **not by a proof**. [A second party](trust-second-party.md) put it back. The aws cli 2.36.47 ran each case once, and every sync exited with 0.

| Server | Dates a PUT by | The mirror, after a PUT that was under way | After one in the copy's second |
|---|---|---|---|
| Garage 2.2.0, by `e2e/testdata/against_garage.py` | not read off | old, and right in the control | not run |
| `rclone serve s3` 1.73.3 | its start | old | right |
| SeaweedFS 4.18 | its end | right | old |

No document of Amazon's was found that says how a single PUT is dated. Its user guide says so only of uploads in parts, which is how the cli sends files from 8 MiB. So a design for single PUTs would leave the recipe for mirrors just as necessary.

Such a design exists. A PUT that keeps the size announces itself, and is refused unless that takes under a second. Each copy looks for an announcement a second after its own date, and waits while there is one.
By counting, that adds an index write to those PUTs, and a read and up to a second to every copy. A slow index would refuse overwrites, and a slow upload would hold up every copy of its key. It was not built.

## A last look

Amazon's user guide was searched in its public source, `awsdocs/amazon-s3-userguide` as of June 2023, with its API reference and other pages. Nothing there dates a single PUT by its start or by its end. Of a copy it says: "when you copy an object, Amazon S3 resets the creation date". So the row stays open.

Both syncs read the same field of the same listing. Wherever a date splits the time from the client's first read to the commit, an edit can hide before it and a copy after it.

| Considered | Why not |
|---|---|
| Date a PUT by its commit | It ends this row, and loses the edit of a file during its upload, which has no other copy. |
| Take the body at once, and date by its end | The slow part is the line, which comes after that. |
| Date every copy early by the longest PUT | A copy of a copy then has the same fault, and all copies have false dates. |
| A copy reserves a stamp of its source, and the PUT notices the gap | A reader cannot reserve, and a racing write leaves the same gap. |
| Refuse a slow overwrite of the same size | Its retry is as slow. |
| Keep the blocks, refuse it, and commit a retry with the same hash at once | It is a new mechanism, and fails every client that does not retry. |
