Packages: packaging. Release: 0.7. Status: current.

# Members' computers: packages, and a new computer's backups

**The problem.** A member began with a tar file and a terminal, and had to find a recent restic. Debian 12 has 0.14, and backups need 0.18.

**Packages.** Each brings restic as `keyroute-restic`, beside the program. Under its own name it would clash with a system's, and an old one in the same folder would be chosen over a good one.
NSIS makes the Windows installer, since that needs no administrator. Nothing is signed, which takes a certificate authority or Apple.

A package could start the node at each login of every user. That would make directories for people who are no members, and `service uninstall` could not end it. So its shortcut runs `open --at-login`, which adds the same entry that the page does, and only while the device is not set up.

**Taking over a backup.**

| Option | Verdict |
|---|---|
| The new computer writes to the old repository | Two devices then hold one inventory, and the new one thins out the old one's backups, perhaps before all is restored. |
| **It copies the old repository, without the snapshots** | Chosen. A copy inside a bucket shares its blocks, and the old repository is only read. |

The cost is one reading of everything, as the copies are not in the inventory. `TestANewComputerDoesNotBuildOnSpoiltFiles` shows why that stays. What the new computer does not need goes at its first pruning.

**Backups that have stopped.** The date of the newest snapshot would need no note, but it does not tell a weekly schedule from a dead computer, nor one whose member has ended its backups.

**A restic that was left behind.** A node that was killed left its restic running. Under Wine, one that was killed while it started `restic version` left that half started for ever, holding the trial's pipe.
Putting the child in a Windows job after its start would miss exactly that. So the node joins the job itself, and Linux's signal does the same there. macOS has neither.

**Wine.** `scripts/try-wine` passed five runs of five, in 162 to 201 s on three shared cores. Its builds took up to three and a half minutes more, it needs a Debian 13 of 1.3 GB, and it runs a build that lacks one socket option. So it is part of `scripts/search`, and not of the gate. It proves nothing about a lid, a virus scanner or a locked file on real Windows. `keyroute selftest` lets members find those out.
