Packages: upgrade. Release: 0.5. Status: current.

# Upgrades from every release, and their unsigned objects

## Unsigned objects

**The problem.** Releases up to 0.4 [signed no chunks](signed-chunks.md), so a guest could forge their objects, as a known bug's test showed.
The advice was to copy them to another bucket. Reading the code showed that this would have signed the forgery.

| Design | Verdict |
|---|---|
| **Check a whole read against the ETag** | Chosen. Every release stored it in the signed record. The last block waits for the check. |
| Seal every copy anew | A move inside a bucket would send all its bytes, for no gain: it keeps the ETag, and so stays checked. Only a copy onto itself was changed. |
| Check only whole copies | The aws cli copies in ranges of 8 MiB, so its large copies would go unchecked. |
| Read the whole object for each copied range | A GiB would be read 128 times. |
| **Read it once, and remember each block's hash** | Chosen for copied ranges. Such a copy reads its source twice. |
| The same for downloaded ranges | A film would be fetched whole before its first byte. So those stay a limit. |
| Proofs against the blocks' signed headers | That would cover ranges, but changes sources, caches and parity, for objects that one command signs. |

Only the chosen two were built, and their time was not measured. Forgeries were tried against hosts in memory, and not on real processes.
A forger can still make such an object unreadable, as the ETag does not say which block is wrong.

## Interrupted upgrades

The tests already upgraded rosters, shares, rescued partitions and unfinished uploads from real builds of 0.1 to 0.4. But they let every first start finish.
`e2e/releases` kills each node ever later in that start, from 10 ms until it is ready, and then lets one upgraded laptop sleep while the others upgrade.
Each kill counts as a reboot, but drops no unsynced writes. It has no guests, and it does not record which step of a migration a kill has hit.

All runs were on three cores of a busy Linux machine.

| Run | Code | Seen |
|---|---|---|
| `e2e/releases`: each release, 3 homes, 40 objects, 13 to 15 kills of each node | `f198aa479`; twice more up to `a423a28aa` | All whole |
| The same with `-homes 7 -objects 1500 -step 1.12`: 45 to 49 kills of each node | `f198aa479` | All whole |
| `e2e/releases` as in the first row | `7b82bcaf9` | All whole |
| `go test ./e2e -run Upgrade`: seven tests | `a423a28aa` | Passed |
| The demo, installed from a local git URL | `a423a28aa` | Passed |
| The release's archive | `a423a28aa` | **Failed.** The demo ran, but three pages linked to `check/README.md`, which `scripts/release` left out. |
| The same, with that page | `7b82bcaf9` | **Failed.** The demo ran, but that page's own link was dead. |
| The archive's files with all of `check/`, and no program | `7b82bcaf9` | No dead link |

## The commands of 0.4

The help of each command of 0.4 was compared with today's. Only `rescue` has lost flags, and the changelog has that.
A script then ran about 85 commands of 0.4's manual, with the aws cli, rclone and restic, in a cooperative that they founded.

| Run | Seen |
|---|---|
| The first | Ten commands failed, and restic. Two were `rescue --sign`. The rest were the script's faults: no phrase, no password, a motion that had closed, a home for one who had one. |
| Mended, on 0.4 and on today's code; again on `a423a28aa` | Only `rescue --sign` differs. Both programs refuse a handover and a readmission that come before a settlement. |

The lab's commands keep the flags that the manual showed, and the mesh's example compiles. Neither was run, nor were `service install` and `host --stay-awake`.

## Upgrades by vote

A full or `noexec` disk is now named as the cause, where [the advice](upgrades-tested.md) was to tell the voters.

On Windows, a command is no longer handed to a program in a directory that a service's account has access to. The cost is that such a node's commands are upgraded by hand.
A check of the file's owner, as on Linux, would not do, since the service may change files that it does not own. This compiles, and has never run.
