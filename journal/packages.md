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

**Wine.** `scripts/try-wine` needs a Debian 13 of 1.1 GB, which takes half a minute to make, and runs a build that lacks one socket option. It proves nothing about a lid, a virus scanner or a locked file on real Windows. `keyroute selftest` lets members find those out.

| Where it runs | Verdict |
|---|---|
| Only in `scripts/search` | At first, as it took 162 to 201 s on three shared cores, after as long for its builds. No change was then tried on Windows. |
| As a test on cores of its own | Not tried. Its mount namespace would hold the disks of the tests beside it, which they must be able to unmount. |
| **Beside the simulations, with the tests on the real clock waiting for it** | Chosen. Those last longer than it does. |

The whole script had passed six runs. In the seventh, Wine's server kept the UDP port of a node that had been killed, long after that was gone, so the node could never start again. The self-test kills nodes too.
So the gate leaves both steps out, and the crash now ends Wine's server as well. The script had also polled for a restic that could end unseen, and asked again after a wrong answer.
What is left passed 28 runs of 28, two at a time, on three cores that also ran two emulated laptops, builds and simulations. They took 67 to 93 s each.

**Patterns.** `skip` took `'*.iso'` with the quotes that cmd passes on, or `*.iso,*.tmp`, and then left nothing out. It now refuses those.
