Packages: index, bucket, roster, check. Release: 0.7. Status: current.

# A second party on the last fixes of 0.7

The reader was a model that had written none of them. **Every case that was played was simulated.** None ran on real processes, and the rest were only read.

## Found

| Case | What happened | Now | Test |
|---|---|---|---|
| The call for a reader's proof is lost once | Its bare objection was listed, which stops nothing. A listed device was never asked again, so the old version was served while the guest was on. | A seat that it hails asks it, and ends the epoch only for a proof that is not listed. | `TestAReadersProofCountsThoughItComesAfterItsObjection` |
| It has a lost record, but not that of its first lost mark | The whole bucket was passed over, and the old version served. | Eight marks of each bucket are tried. | `TestAReaderProvesALossByAnyRecordThatItStillHas` |
| It reads 16 MiB of records after the lost one | It keeps the mark and loses the proof. With 1 MiB less the bucket refuses. | **Open**, so `old-disks-ignore-a-reader` is back. It takes a proof that is as small as a mark, which is a new format. | `TestOldDisksUndoNoWriteThatAGuestHasReadBeforeManyLargeRecords` |
| A former manager, or a thief with a member's help, signs a policy that lets them in | It passed for a lost grant, and stopped the bucket. The owner cannot overrule such an objection. This was older than the fix. | A policy needs its endorsement too. So a lost grant from before level 4 proves nothing. | `TestAPolicyThatNoSeatHasEndorsedStopsNoBucket` |
| Any member's device shows a false mark to one seat only, while one seat of four or two of six sleep | That seat accepted the objection, so no other epoch could follow, and the other voters refused it. The whole partition was still stopped two minutes later. An honest device that goes off just then would do the same. | After 20 s the voters let it pass. The price is that a lying seat which every quorum needs can list a device that is off, which is in `one-seat-stalls`. | `TestAnObjectionThatOneSeatHasHeardStopsNoBareQuorum` |

Each of the four fixes' tests failed without it.

**Not chosen:** to end the epoch whenever a listed device still has a lost mark. A reader with no proof would then end 64 epochs a day. `TestAReaderWithNoProofEndsNoFurtherEpoch` holds that.

**A wrong guess.** The second fix seemed not to work. The tests' `expect` has a gateway forget its marks, so the guest had only one.

## Held

| Question | Verdict |
|---|---|
| A delete that only a reader has seen | **Played**, and refused. |
| A reader's restart | The fix's own test plays it. |
| A reader's listings | They were not played. Only the records that a device reads by name leave marks. |
| Can a reader bring a version back? | No. What it shows is never stored. |
| Can it stop a bucket for good? | With an endorsed write that failed, until its grant is taken away or it is expelled. A bucket that is shared with everyone leaves only the second, or to stop sharing. |
| Can the policy that shuts it out pass for the old disks' one? | No. An update takes a new stamp in a new epoch. |
| "May be switched off", unopenable bodies, shedding | No fault was found. The first only refuses more. A log that may not be read keeps the store out of use, and is not dropped. |
| The clocks of 20 s and ten minutes | A seat that has promised is frozen on disk, so its clock starts again after a restart. |
| The limit on uptime | It rises with the voter's own time, a restart clears it, and all hosts take a generation's length from the roster. So no refusal lasts. 0.6 was not played beside it. |
| A revoked device's *Restored* | A second restore passes over every bucket that has a policy. But an honest group needs one when its restorer is removed, which the manual did not say. |
| `rewritable` | A removed manager's grant ends with the next policy, and one that is given later stays. Until that policy is written, seats still honour the old one. |
| A new manager's comparison | It marks the doubt before the office, so a crash between them compares again. |

One suspicion was not played. An objection's end may be accepted by one seat just as its device goes off, and others may sleep just then, so that every quorum needs that seat.
The voters must refuse that, until the device or another seat is back.

## Changed tests

| Change | Verdict |
|---|---|
| The scene `two-images` | **Narrower.** No write is under way at the cut any more. The old scene demanded what `several-old-disks` leaves out, so the change is right, but no scene has that race now. It still fails, for a cause that is not settled. |
| `roster` | **Looser**, as it gives `rescue proceed`. That is the open bug `recovered-device-waits`, which P10 now names. |
| `undo` | **Looser** in that it takes a refusal and a warning, as the manual does. Every key is still compared. |
| `successor`, `retire`, and scenes that stop | As strict, and `successor` still fails with odd seeds. With `-hasty`, a run shows nothing of collection. |
| `scripts/try-wine` | Its waits are longer, and so bound no time. It is stricter about wrong bytes. |
| `TestADeviceThatObjectsOnlyToProposersStallsNoChange` | Its limit is tighter, but its device stopped answering the proposer's own vote. That is the fifth case above. |
| The two tests of a new manager | They now store an empty object, and pass `--anyway`. They still tell the old bucket from the new. |
| Images with bodies, the journal's index, the page's group, renamed identifiers and guards | As strict, or stricter. The renames were not read one by one. |
| Two deleted models | They tested no product code that lacks a test, by their entry. That was not checked. |

Here, the guard "a reader's record needs an endorsement" follows its line, which has moved.

## The manual

The pages of limits, security, promises and known issues were compared word by word with those of `0c706d3d`. No limit was widened, and no proof lost a step.
What promises lack at level 3 has moved to the page of formats. `one-liar-among-five` had lost the sentence that says when it applies, which is back.
