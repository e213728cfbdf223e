Packages: backup. Release: 0.6. Status: current.

# A prune erased the backup that an unfinished restore needed

**Fixed. Found** by a model tester of the clients. With hourly backups, a restore was cut short, and the weekly prune removed its backup before it was run again. No other had the folder.

**Cause.** A prune waited only for the restores that were running.

| Option | |
|---|---|
| The device notes its own restores, and prunes nothing for 30 days | The first fix. It knew nothing of other devices, and a clock that leapt ahead ended the wait. |
| restic's own lock | It lapses after 30 minutes, and stops every check meanwhile. |
| Put a removed snapshot back if a pin turns up | No restore is refused, but a crash in between leaves the backup missing. |
| **Pins and notices** | Chosen. |

**Fix.** A restore stores a pin in the repository's folder, and then looks for a notice. A removal stores a notice, and then looks for pins. One sees the other. A pin ends when its restore finishes or is released, or its device is revoked. Thinning, salvage and the dropping of passes all go that way. A prune may still move packs under a restore, which then tries those files again.

**Cost.** A restore that is given up keeps that one backup until it is released, and a damaged one stops all pruning, which `keyroute backup` says. A restore is refused for a backup that is being removed. With a full quota, a device restores its own backup with no pin, and [owes that](backups-tested.md) meanwhile. Another device would know nothing of the debt, so its backup is refused, unless it is revoked. The room that undos have was not borrowed, as the history would then call each pin an undo. A device of 0.6 ignores pins, until level 4 shuts it out.

**Tests.** All of `pins_linux_test.go` in `internal/backup`.
