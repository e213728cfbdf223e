Packages: check. Release: 0.7. Status: current.

# One outside checker: where the witness went

**Problem.** Two programs judged the promises from outside: `check/`, and `lab/witness` with its glue in `lab/run`. Each had its own client, record and judge.
The witness had had two commits since 0.5, so it knew nothing of versions, locks or repeats. But only it played behind NAT, against attackers and across machines.

**Decision.** `check/` attaches to `keyroute-lab up`, and the witness is deleted. Its last commit is `332580fa`. The tables below say where each part went, so that a second party can compare the two.
One has, and found five more differences. Two are mended, and the last section has what is left of the others. [The outside check of 0.7](outside-check-of-0.7.md) says which scenes have been played.

| Option | Why not |
|---|---|
| Move the witness's faults of disks into the lab's actions | That keeps two of each fault. `check/` had most, and can reach a node's directory itself. |
| Let `check/` start its own processes in the lab's namespaces | Every scene would then play behind NAT. But the attacks need the lab's own keys, and other machines would be out of reach. |
| Run one `check/` on each machine, as the witness did | The records must then be joined across clocks, and every scene written in lockstep. |

So the lab does what only it can: lids, kills, cuts of homes, new addresses and attacks. On several machines the first passes each action to the rest, and asks them for their seats, their blocks' names and plaintext.
Nothing that those links carry can choose a program, as they are not authenticated.

## Scenes

The witness's faults lasted 40 s, or 30 s in `check.sh`. These last a third of `-seconds`, which is 50 s. Its storm was pauses, kills and cuts. That is now `tempest`: the checker's own storm, which also stops hosts politely,
with `pauses` on top for closed lids, freezes, and gateways that are struck in mid-PUT. A scene that had kills and no cuts now has both.

| Witness | Now | Differences |
|---|---|---|
| `upgrade` | `lab-upgrade` | |
| `bedtime` | `lab-bedtime` | A host's home changes address too. |
| `storm`, `album`, `buckets` | `lab-storm`, `lab-album`, `lab-buckets` | The usual load has the film that is overwritten as it is played. |
| `conditions` | `lab-conditions` | Contests are for new keys, each searched in full, in place of four hot keys. They have deletes, copies and repeats too. |
| `empty-disk`, `old-disk`, `tangle` | `lab-empty-disk`, `lab-old-disk`, `lab-tangle` | An empty disk keeps the roster that it had, and not the founding one. |
| `full-disk` | `lab-full-disk` | On ext4 in place of tmpfs |
| `sick-disk` | `lab-sick-disk` | Bits flip anywhere in each block, and are not flipped back. |
| `stalled-disk`, `stalled-buckets` | `lab-hung-disk` | Buckets always come and go. Every live block must be in three other homes, and not only those that the disk had or that are new. |
| `dead-disk`, `dead-buckets` | `lab-dead-disk` | The same |
| `read-only-disk`, `sound-disk` | `lab-read-only-disk`, `lab-sound-disk` | The same |
| `garbled-disk`, `flaky-disk` | `lab-garbled-disk`, `lab-flaky-disk` | |
| `power-cut`, `attack`, `one-home` | `lab-power-cut`, `lab-attack`, `lab-one-home` | The attacks are now in `check/homes`, with the same numbers. |
| `copies-asleep`, `spares`, `dark-home` | `lab-copies-asleep`, `lab-spares`, `lab-dark-home` | |
| `night`, `bad-night`, `long-night` | `lab-night`, `lab-bad-night`, `lab-long-night` | They last 150, 150 and 300 s, against 160, 160 and 320 s, or in `check.sh` 120, 120 and 240 s. |
| `access`, with `--from` | `access`, `access-upgrade` | Keepers' devices cast the votes. An expelled owner's guests may still read, as the promise has changed. |
| `growth` | `spreading` | |
| Stories `quota`, `brim`, `expel`, `retire` | `own-quota`, `brim`, `meeting`, `farewell` | Their storms cut the network too. |
| Story `resume` | `third-home-lost` | Nobody gives a word, as that command is gone. |
| `watch`, `spread.sh` | `-watch`, `check/spread.sh` | |
| `judge` | `-judge` | Records of the witness cannot be read. |
| `--scenes A,B` in one cooperative, another workload, `--shards` | `-attach`, with `keyroute-lab up --guests 2` | See the last section. |
| `check.sh`: short timers, `--scale 0.4`, part 20 | `-generation 30`, `-lab "--scale 0.4"` | With short timers a scene outlasts the history of what it deletes, as only part 20 did. |
| `TestWitness`, in the gate | `TestTheCheckerPlaysAnOldDiskBehindNAT` | The same scene and 20 s, but the seed draws other faults. `TestTheCheckerAttachesToTwoMachines` is new. |

## Judgements

"Strict" scenes are all those above but `-watch`.

| Witness | Now | Was it there? |
|---|---|---|
| `stale_read`, `lost_write`, `failed_write_won`, `shed_write_seen` | `judgeKey`, `searchKey` | Yes. The search is exact where the witness took any deletion that fitted. |
| `wrong_bytes` | `fetch`, `judgeKey`, `judgeFailedCopies` | Two parts are new: a failed copy shows only what its source had, and a range is not answered with the whole. |
| `wrong_listing` | `Page.parse`, `judgePage` | Yes |
| `condition_ignored`; a 409 with no rival | `judgeConditions`, `judgeConflicts` | Yes |
| `bucket_race` | `judgeRace` | Three parts are new: a failed change is void after a later one, listings count, and a search that takes a minute fails. |
| `wrong_error`: an odd status, a sound gateway that hangs up | `judgeReply`; `judgePlainness` in strict scenes | In part |
| `wrong_error`: 507 | `judgeRoom`; `ownQuota` | Yes, but not by time |
| `hung` | `judgeReply` for a refusal after 48 s; `judgePlainness` for any answer after 60 s | In part |
| `not_refused`, `failed_request` | `demandRefusal`, `demandNoRefusal` | Yes |
| `served_without_right`, `wrongly_denied`, `refused_write_seen`, `missing_bucket` | `judgeRights`, `parish.demandRefused` | No |
| `seats_disagree` | `recoverUnaided`, `discord` | New: no request helps, a late look fails, and some host must report a record. All partitions must agree at once, where the witness took each by itself. |
| `no_service`, `unreadable`, `few_copies` | `demandService`, `readBack`, `surveyRaces`, `demandUnstuck` | In part. Every gateway now writes to every bucket. Reading back has 90 s in place of 120. |
| `no_spare`, `not_parked`, `not_spread`, `wrong_room`, `spoof_accepted` | `spares`, `labNight`, `spreading`, `ownQuota`, `attack` | No |
| `sick_disk_not_reported`, `plaintext`, `crash` | `demandNamed`, `searchAll`, `lab.conclude` | Yes, on loopback |

## Plants

| Witness | Now |
|---|---|
| `TestPlantedViolations`: orders | `TestPlantedOrdersAreNamed`, under the same names |
| The same: a 500, a hang-up, no answer | `TestAnAnswerThatIsNotPlainIsNamed` |
| The same: a 507 with room | `TestA507NeedsFullDisks` |
| The same: an unsafe write, a slow or needless refusal, a sick disk that fails a request | `TestWhatASceneDemandsOfOneRequestIsNamed` |
| The same: a wrong size, a listing out of order | `TestBodiesFromALyingGatewayAreNamed`, `TestAListingOutOfOrderIsNamed`. The client sees those. |
| The same: a copy of an upload has its MD5 | None needed: both ETags name one content. |
| `TestAgainstPorcupine` | `TestTheJudgeAgreesWithAnExhaustiveSearch`, on the same 20,000 histories. The whole judge may miss none. |
| `TestPlantedBucketRaces`, `TestConditions` | `TestPlantedBucketRacesAreNamed`, `TestPlantedContestsAreNamed` |
| `TestPlantedViolationsOfAccess`, `TestOnlyAReadersDeletionIsPardoned` | `TestPlantedViolationsOfRightsAreNamed` |
| The client's four tests | `client_test.go` |
| `TestPlantedDisagreement`, `TestPlantedPlaintext` | `TestPlantedFaultsOfSeatsAreNamed`, `TestPlantedPlaintextIsFound` |
| `TestStrainIsThatOfTheBusiestDisk` | None: see below. |

## What is not the same

- **The load** is the checker's own, from clients that wait for each answer. The witness had the peak's mix at a fixed rate, so requests piled up during a fault. `keyroute-lab run` still plays that, under its own judge.
- **On several machines** only the first one's gateways carry load, and only its disks are harmed. Homes are not counted as a write is acknowledged, and no program can be upgraded. That was tried with two labs on one machine, and never on real ones.
- **A search that takes over 3 s** is counted, and fails nothing. Such a key is still judged read by read, and for two writes that replace one version. But it is not judged for a wrong 412, for a write between a condition and its version, or for one failed deletion that explains two absences. The witness judged those with no search. That befell one key in the runs so far.
- **A seed** fixes the keys, the homes and the storm's draws. It does not fix the pauses, the victims or the load, as the witness's did.
- **A write is read at once** elsewhere if it is a PUT, a DELETE or a copy of the usual load, but not if it is a batch or a Complete.
- **Cuts** come one at a time. The witness's could overlap.
- **The report** says how busy the processors were, but not the disk. Neither excused a finding.
