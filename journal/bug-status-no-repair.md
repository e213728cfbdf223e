Packages: status. Release: 0.4. Status: current.

# `status` said "Nothing to repair" while blocks lacked a copy

**Found by** model reviewers of blocks and of the commands. A laptop was revoked while another slept: 30 of 60 blocks had two copies, and the answer was the manual's signal to wipe it.

**Cause.** `status` added up what awake receivers had planned. Nobody counted a copy that waited for a sleeper, a full disk or a missing third home, or one that nobody had looked for yet.

**Fix.** Holders count (`internal/repair/short.go`). A volume is in doubt after any laptop is removed or judged gone, after a block of it is fetched from a removed laptop, or when fewer than three
homes will take it. It stays so, through restarts, until three homes have shown all of this host's blocks. A receiver that lacks only garbage says so, or the doubt would last until collection.
`status` also asks the removed laptops. It does not say "Nothing to repair" while a host has yet to look at one that runs, or while all holders of one of its volumes are silent.

**What lost.**

| Option | Why not |
|---|---|
| "Unknown" whenever a laptop was ever removed and another sleeps | Among 600 laptops that is always. |
| Trust a sleeper that held the volume before | The removed laptop may have stood in for just that sleeper. |
| Compare digests with the removed laptop | It keeps garbage, so they never agree. |

A tester then found two ways round it: [`removed-naps`](bug-removed-naps.md) and [`retiring-then-revoked`](bug-retiring-then-revoked.md).

**Cost.** A volume in doubt is compared again every few minutes. One that is written without pause stays in doubt until it rests. `status` takes 3 s once any removed laptop is off. `repair.compare`, `repair.list` and `status.vitals` have new fields.

**Tests.** The three in `internal/repair/short_test.go`, which fail on the old count, and `TestNothingToRepairNeedsEveryCopyAccountedFor`. The reviewer's script waits for "good" while the sleeper sleeps, so it now
times out. With the sleeper woken after 25 s, `status` named it until then, and at the signal all 60 blocks had three copies.
