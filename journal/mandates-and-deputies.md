Packages: roster. Release: 0.7. Status: current.

# Mandates and deputies

## Admitting homes

**The problem.** A home is final only with the keepers of most homes, and a senior may have two open. So six volunteers admitted four homes, and then waited for everybody.

| Option | Verdict |
|---|---|
| Larger allowances for all | Any three seniors could put hundreds of invented homes in force. |
| A mandate gives force, and most keepers still settle | Nothing new becomes final unwatched. But hundreds of homes would rest for months on a few open votes, and one revoked device would put them all out. |
| A mandate for any three volunteers | Half the clicks. But three could then do what has always taken six. |
| **A mandate for any six, which laptops settle** | Chosen. It needs as many people as [the shortcut that was removed](bug-six-seniors.md), and they must be named, within a number and a time. |

A vote has no date. So when the time is up, only admissions of which the last weekly settlement gave notice still count. One whose sixth vote comes just as that is signed lapses, and is admitted in the ordinary way.

**What it costs.** Six votes for each home. Volunteers who collude can invent as many homes as the number allows, and a large number makes those a majority: the roster cannot tell them from real ones. Each voter is told so. At first `keyroute vouch` said it only after it had voted, which a second party found.
Homes by mandate count among the new seniors, so hand-overs may wait for the keepers' next confirmation.

**A vote past the number.** A second party gave a mandate for two homes, and had five volunteers vote for five. The sixth was told "Carried" five times, and each home after the second put out one that was in force: with no dates, the roster ranks them by ID.
A device now refuses a vote that would carry more than is left. Two last votes that cross can still do it, to one home for each. Ending that would take an order among votes, which the roster lacks.

`TestSixVolunteersAdmit220HomesInASeason` grows 20 homes to 220 in 13 weeks, the vote on the mandate included.

## Deputies

**The problem.** Only a laptop's keeper heard that it was missing, and only they could revoke it.

A few volunteers will be the deputies of most homes. If each could revoke all those laptops, one phrase would destroy the store. A limit on how many keepers may name one deputy would defeat the purpose.
So a deputy's revocations count only while all those that no weekly settlement has recorded are in one home. One who signs more has none.

A revocation has no date either. If a former deputy's went on counting until the next settlement, a keeper could not stop one who had turned bad. So they end at once, and a laptop that was revoked that week returns. The keeper is shown it first.

## Retiring from afar

**The problem.** Only somebody at a laptop could retire it. A deputy who heard of a worn disk could only revoke it, which leaves its blocks with two copies until repair ends.

| Option | Verdict |
|---|---|
| A call that tells the laptop to retire | The laptop must be awake, and no bound holds: each laptop sees only its own call. |
| A statement that makes the laptop sign its own retiring terms | A deputy could show each laptop only its own order. All would retire and then call that off, and a laptop has only 64 terms. |
| **An order that the roster itself applies** | Chosen. Every node counts the deputy's homes alike, and an order that lapses costs the laptop nothing. |

An order can lapse and count again under the same terms, so a recorded "safe to unplug" could become false. The laptop therefore says that only when asked, and one that sleeps says nothing.
The cost: `home close` does not know of it, so the keeper revokes such laptops one by one. `keyroute status` on another member's device lists the laptop among the visits.

## Failing disks

`smartctl` needs root, and the node has none. UDisks reads the same figures for any user, and desktops have it. It was tested only against a stand-in on a real D-Bus. The bound of 100 bad sectors is a guess.
