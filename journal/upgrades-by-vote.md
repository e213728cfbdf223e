Packages: upgrade. Release: 0.5. Status: current.

# Upgrades by vote

## The problem

[Levels](levels.md) let neighbouring releases work together, but each of 600 laptops still had to be upgraded by hand. Three careless keepers then hold every new feature back for good.

## When a laptop may restart

Only the last option was built. The others were rejected by argument.

| Option | Why, or why not |
|---|---|
| A time slot for each home | It needs no calls. But wrong clocks overlap, and a slot knows nothing of who sleeps. |
| One laptop hands out turns | It sleeps too, and must be elected. |
| Others promise to stay | Each promise needs a lease, and must outlast a restart. |
| Say "busy", then ask everybody (kept) | Nobody stores anything for anybody else. Of two that restart together, the later has seen the earlier. |

The rule is a pure function, `internal/upgrade/turn`, and its model came first. The model interleaves the questions, keeps the seats fixed, and treats every restart as a reboot.
It breaks a majority or a volume if laptops ask before they say "busy", if a restarted laptop counts before its seats are renewed, or if volumes are ignored (`TestEachRuleIsNeeded`).

With 600 laptops in 220 homes, of which two thirds sleep at night, three seeds each:

| Away at the start, for up to two days | Half have finished | All have | Rounds of questions |
|---|---|---|---|
| None | 5 to 18 h | 14 to 24 h | 5,100 to 8,400 |
| 10% | 25 to 44 h | 48 to 53 h | 15,900 to 16,700 |
| 30% | 47 to 53 h | 52 to 58 h | 17,700 to 19,600 |

Four at a time, for three minutes each, would take 7.5 h. The rule on volumes costs the rest. A laptop has about 82 volumes, so with a tenth away it is some volume's last holder more often than not.
It then waits until they return, or until their copies have been made elsewhere. A bug in the running release could make that wait endless, so a keeper can overrule it.

At first a holder with any block to fetch counted for none of its volumes. After a loss most laptops fetch something for days, so it now names the volumes.

My guess was that the laptops which seem asleep need not be asked. With real processes two homes then overlapped, as a laptop still seems asleep for seconds after its restart. The second round now asks them all.
A laptop that is down just then is still missed. That lets more homes overlap than was meant, and breaks no other rule.

## Who brings the old program back

| Option | Why, or why not |
|---|---|
| Replace the installed file | A service cannot write to it. And a program that does not start cannot undo anything. |
| Have the service manager do it | Each has its own way, and `keyroute open` has none. |
| Execute the new program in place, and count starts | Nobody is left to see it hang, and Windows cannot. |
| The installed program runs the new one as its child (kept) | It is the same everywhere, and costs one idle process. |

Only a trial that has passed changes which program starts. So a power cut needs no recovery: the old program starts, and finds an upgrade due.

The node's directory now holds code, and commands run it. On Unix a command first becomes the directory's owner. Windows has no such step, so a compromised service could run code as whoever types `keyroute`, short of an administrator.

## The vote

A motion would be in force with three votes, and settled by laptops with six. That is too few for code. So a vote on a release is a statement of its own, counted like a settlement by hand.
It is never made final. Finality would keep a bad release rolling, and the rule that versions only rise already stops a replay.

## Fetching

Storing the release in a bucket would have needed a member's keys on the laptops. So it has one call of its own, by which nodes swap pieces at random.
In a simulation with 600 laptops, 4,000 devices and a release of six pieces, the proposer sent 37 copies' worth of the 4,600, and the busiest laptop 22 (`go test ./internal/upgrade -v -laptops 600 -devices 4000 -pieces 4`, one run).

I had overlooked that a laptop which the level has passed drops every packet. A sleeper that woke three weeks late could then never fetch its upgrade. That one call is now let through.

## Checked

Thirty laptops in ten homes and six devices upgraded on three cores, with a trial of 3 s and every restart made to count as a reboot. Twelve clients wrote and read, and tried again after one second and then two
(`go test ./e2e/upgrades -run Itself -v -homes 10 -laptops-per-home 3 -pause 1s -timeout 30m`).

| A device restarts | 28 laptops took | Requests | Second tries | Third tries |
|---|---|---|---|---|
| At once | 6 min 39 s | 12,060 | 5 | 2 |
| When no request is in progress (kept) | 5 min 31 s | 11,332 | 1 | 0 |
| The same, once holders name their volumes | 6 min 1 s | 13,164 | 3 | 0 |

A device that stops lets its requests finish with its port closed, which took up to 1.3 s. I take that to be the cause of the third tries, and did not trace them.

Three laptops of an ordinary user, with an installed program that only root could write, went through a good release, one that hangs, and another good one. None of 2,768 requests failed.
A clone in another folder, with an empty build cache, gave the same hash for linux/amd64. No second machine was tried, and no real service manager.

## Not solved

- A release that fails only after three minutes, or that gives wrong answers, stays. The members must withdraw their votes.
- A laptop that the level has passed hears of no later vote. If the release that it knows has been replaced since, it needs an upgrade by hand.
- A holder that does not yet know that it lacks a block passes for up to date.

[Later tests](upgrades-tested.md) made laptops remember each other's turns and failures.

## Figures as the manual once gave them

### Upgrades

`go test ./internal/upgrade/turn -run Town -town -v` is a model of 600 laptops that take turns to upgrade.
They finish in about a day. They take two to three days if up to 30% are away for the first two.
