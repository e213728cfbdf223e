Packages: roster. Release: 0.7. Status: current.

# A second party tries groups, gates and the way up from 0.6

The reader wrote none of this code. **Ran** marks what was played. The rest was only read.

## What broke

**One mandate or group cut 0.6 off for good.** 0.6 skips a statement of an unknown kind. But it takes a *motion* of an unknown kind for a forgery, and then refuses the whole pull.
So a node that had been off since before the vote never heard of the release, or of the level. Its `status` said that it may have been revoked. **Ran,** with the released program.

| Option | Verdict |
|---|---|
| New motions in a new field of the statement, which 0.6 skips | It changes a stored format, and each later level would need another field. |
| A fetch says which level its program supports, and gets no later motion | Built. It also covers this release under the next. |

Such a node follows the settlements only up to the first that keeps a new motion. That is after the level has risen, so it knows that it is too old. It counts the vote by the homes of that day.

**An abandoned laptop could fetch no release.** This showed only once the first was mended. A laptop that is off for six weeks is abandoned, which is just what lets the level pass it.
It is then not admitted, so it was refused every piece. It returns by signing, but the level has silenced it. The handler now lets it fetch. **Ran.**

`TestALaptopOfTheLastReleaseUpgradesAfterSleepingThroughAMandate` needs `-levels`. It failed without the first fix, hung without the second, and passes in 77 s. Each fix also has a quick test.
It plays a laptop and a mandate. A member's device and a group's motions take the same code, and were not played.

**A revoked device or a removed manager can move buckets to a successor.** *Left* and *Restored* count from any device that ever was the member's. That is as old as successors, but a former manager is still a member, and can pass it on.
**Ran,** in simulation: the list of buckets was empty, `rescue restore` found nothing to do, and `rescue read` found the object. It is open, as `revoked-device-leaves`.
To count only admitted devices would undo a true restore whose one device is then lost. A revocation would have to name the departures that stand, which is a new format.

**The notice "safe to unplug"** said that a laptop had handed on all that it held, also if some blocks were damaged. Only its words changed: it makes the same two checks as `keyroute retire`.

## The mirror

`mirror-misses-an-upload` goes back among the open bugs. It is what remains of `sync-slow-clock`, and such a remainder must be true of Amazon S3 by its documents. Those date only uploads in parts, and a second search found no more.
A run against another server is enough for a client's own faults. But here servers differ by their own choice of date, and [a design](bug-sync-slow-clock.md#a-mirror-and-a-single-put) that ends it exists.
The cases of uploads in parts, and of one second, follow from Amazon's documents and stay limits.

## What held

| Subject | Tried |
|---|---|
| Derived keys | The offset hashes the parent, and the challenge the derived key, so no signature carries over to a related key. Each derived key has nonces of its own. Its secret gives the parent's away, but is never stored or sent. |
| Terms | Rivals, a stale draft, a revocation between a signature and the term's start, and a removed manager who has the group's first secret. Nothing was found beyond [the author's list](groups.md#what-is-left). |
| A group's quota | The limits on blocks go by the group's shares. Its room in the index is one member's. |
| Gates | A group cannot be a guest. As an owner it is not among the gate's holders, so its guests rely on the 64 members who are. |
| Readmission | A lapsed newcomer counts as gone. An expulsion that loses its votes withholds keys until the next settlement, which errs safely. |
| `rescue proceed` | It counts no restore of a group's, so its count is too low, which also errs safely. Another manager may have made one, and the manual now says to ask. |
| The stick | It erases only the disks that were on the screen, and neither itself nor a USB disk. A memory card or a Thunderbolt disk counts as inside, and is listed. |

Not played: a term whose newcomer signs last, among lost laptops that run on apart. A restore on the other side would not wait for that newcomer's devices. It has since been [played, and fixed](groups-on-real-processes.md).

## "Reading the dates of 19 photos"

No stall was found in the date reader. That work waits while any tile on the screen does, so the line stands still while tiles are being made.
**Ran,** beside 40 busy processes on three cores: the line did not change while 0, 3 and then 16 thumbnails were stored. Reading dates took 2.6 s in all. The 120 encodings of the test's grainy tiles took 12.2 s, and one 1.2 s.
So the test that timed out was probably only slow. That failure itself was not reproduced. [The encodings were waiting](page-two-timeouts.md).

## Changed tests

| Tests | Verdict |
|---|---|
| Those [of gates and copies](changed-tests-0.7-edges.md) | As strict or stricter, with one loss that is listed there: nothing checks the words of the advice below level 4. |
| Those [of the timeline](changed-tests-0.7-albums.md) | The last two are as strict. The others' differences were not read. |
| `TestAnOfficeBlocksUDPAndThenAllowsIt` | As strict about the product: a stream must still come within 30 s, and `doctor` must still name the cause. |
| `TestADeputyRetiresALaptopFromAfar` | Its wait was doubled, which was not listed. No promise bounds that time. |
| Those [of the gate](changed-tests-0.7-gate.md) | As strict. The retry is allowed once, and only if the failed change took effect. The test of levels is as it was. |
| `TestVersionsCostAReadOrAWriteNoRound` | As strict: it wants exactly three rounds, with 1 version and with 150. |
| `putEdited` | Stricter: it also checks the endorsement's answer. Its caller still wants exactly one of 15 taken. |
| `TestAReleaseSpreadsFromOneDevicePastALiar` | Changed here, only to pass a new argument. |
