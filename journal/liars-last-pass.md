Packages: index, roster. Release: 0.7. Status: open.

# What rules and refusals can still do against an altered program

The reader was a model that had written none of this code. No new format or mechanism was allowed.

## A revoked device's word

A thief could sign *Left* and *Restored* after the revocation, and the buckets then seemed not to exist.

| Option | Verdict |
|---|---|
| Ignore both from a revoked device | A new device would go back to the old buckets after a true restore. |
| Each device countersigns what it hears | One that was off could be shown the forgery before the revocation, and would make it count for good. |
| **_Restored_ counts only while its device is admitted, or once the phrase has let go** | Built. Otherwise the list and absent buckets answer 503, until `rescue restore` has run again. |

A second restore undoes nothing, as it passes over each bucket that has a policy in the successor, and policies never expire. It may list again a shared bucket that was dropped over 30 days before.
`device revoke` signs for a restore that it would undo, so a member seldom needs the second. A group does, if the manager who restored it is removed, or revokes that device.

The forged *Left* still forces a restore, so `revoked-device-leaves` stays open as an outage.
`TestARevokedDevicesWordHidesNoBucket` and `TestARemovedManagerCannotHaveAGroupCountAsRestored` fail without the fix.

## What voters took on trust

These were found by reading, and then shown in simulation. Each test fails without its fix.

| A lying seat could | Now | Test |
|---|---|---|
| Start the seats' clocks with a freeze that has no ballot, while the epoch served on. So the 20 s and the ten minutes cost it nothing. | A clock starts only once its seat is frozen. | `TestALiarsQuestionUsesUpNoSeatsPatience` |
| In that way let two seats allow ballots that the others refused for as long as it had waited. | The same. A ballot that is too high freezes a seat under the lowest, so that its limit begins to rise. | `TestALiarsQuestionLetsItUseUpNoBallots` |
| List an objection of a device that was off. Its bucket still refused an hour later. | In a change with proof, each voter asks the device. | `TestALyingProposerMakesUpNoObjection` |
| Drop a true objection. | Each voter asks the device. | `TestALyingProposerDropsNoObjection` |
| End a generation every 15 minutes, or name any age for one. The 30 days of history were then 7.5 hours. | Uptime may rise an eighth faster than a voter's own time, with one lead of three hours. | `TestALyingProposerShortensNoHistory` |

The last three rules leave narrow epochs out, where one honest seat that refuses wrongly can stop the partition. That and restarts are what is left of `one-seat-hurries-days`.
They add no call to a change, unless it alters the objections or names too much uptime.

**Wrong guesses.**

- Asking the device let one that objects only to proposers stall each change, for 22 s in simulation. A proposer that is overruled now leaves the objection out, and the change takes 4 s.
- To relent after 20 s would have been simpler, but a liar can stall for that long.
- A lead of a few seconds in each epoch would have needed no memory. But a liar can make many epochs in a second.
- Two seats that had accepted a value were first enough to let it pass. One that has restarted takes any uptime, and the liar is the second. Every quorum must now have such a seat.

## On real processes

`lab/hostile/liar` played each of its five kinds for 45 s. The checker found no wrong answer.

| Code | Homes | Seats | Scene | Requests | Of those, 503 |
|---|---|---|---|---|---|
| Before these fixes | 10 | 8 | `swaps` | 25,156 | 147 |
| The same | 6 | 6 | `power-cuts`, which sends summonses | 36,670 | 56 |
| After them, on four saturated cores | 20 | 12 | `swaps` | 20,653 | 531 |

Wider epochs were not played. None of those kinds tells the lies of the table above.

## Five seats

Two quorums share two seats only if each has four of five. So no rule lets five seats outlast both a liar and two sudden losses.

| | Today | Five seats take four | Four seats |
|---|---|---|---|
| Partitions that stop if two of five awake homes go at once (counted) | 0% | 100% | 60% |
| Requests refused, 5 homes | 9.37% | 9.37% | 9.37% |
| 8 homes | 0.14% | 0.14% | 0.14% |
| 12 homes | 2.06% | 2.28% | 2.05% |
| 25 homes | 2.67% | 2.77% | 2.73% |
| Tests of `internal/index` that fail, of 474 | 0 | 21 | not run |

The refusals are from `lab/nightmodel -tireless 0.1 -days 4 -partitions 10`, over seeds 1 to 6. So nights cost nearly nothing, and sudden losses a lot.
[The patch](scripts/four-seats.patch) is the last column. Its change of `config.go` alone is the middle one.

**Wrong guess: that four seats would end the bug.** Voters refuse three seats only while six homes are ready, so among four or five a liar proposes three. `TestALyingProposerGetsNoThreeSeatsWhileFourHomesAreAwake` shows it.
If they refused that, a fourth host that answers voters and fails each proposer would stop the partition for good. A proposer would have to seat it without a receipt, which is not built.
Five homes would have lost their second spare, and the bug would have stayed. So nothing was changed.

## Two epochs after one

Without the fallback after ten minutes, the bug's test passes, and `TestTwoColludersStopNoPartitionForGood` fails. The second colluder there only has to be silent. So one liar and any laptop that dies would stop a partition for good.

| Other refusal | Why not |
|---|---|
| Go on only once the silent seats are revoked | Two colluders stop the partition until people act, against P60. A revoked seat may also have voted honestly. |
| A larger quorum for changes | Rivals stay in doubt unless twice the quorum exceeds the seats plus the silent ones. Against three colluders, that takes ten seats. |
| Seats that have voted for the later value refuse the earlier link | The liar picks a value with other seats, which then serve without them. |

This is no limit, as [a third phase](even-epochs.md#a-stalled-change-keeps-its-proof) would end it.

## A full list of revoked devices

The seats refuse the 257th device, and a member's 17th, so the command exits with 1. `TestOneMemberLeavesOthersRoomToShutDevicesOut` now has both. That the command passes the refusal on was only read.
