Packages: check. Release: 0.5. Status: replaced by [the check of 0.7](outside-check-of-0.7.md).

# The outside check, on the index without rescue

**The problem.** Rescue, hand-ins and wills went, each epoch got one exact start, seats began to keep history, the index file changed its format, and uploads got keys of their own.
The checker that shares no code with Keyroute had run on none of it. It starts real processes, breaks them under load, records every S3 request and reply, and judges the record.

**The result.** No run showed a lost write or a wrong answer, and nothing in the product was changed. Two of the checker's own checks were outdated by the 30 days of history, and were replaced.
All runs shared six cores, three to five at a time, which were 87% to 99% busy. So they say nothing about speed.

## Runs of the unchanged checker

| Commit | Scene (seeds) | Result |
|---|---|---|
| `fc4fff86` | `storm` (1, 2, 3), `old-disks` (1, 2), `power-cuts` (1, 2), `upgrade` from 0.4 (1) | held |
| `46644aa4` | `old-disks` (3); `amnesia`, `wide-storm`, `half-written`, `races`, `months`, `evenings`, `old-backup`, `dark-homes`, `full` (1) | held |
| `46644aa4` | `power-cuts` (3) | Never began, and was killed: see [below](#loop-devices-that-hung). |
| `5e7d8a89` | `power-cuts` (3), `retire`, `roster` (1) | held |
| `5e7d8a89` | `quota` (1) | **Failed.** A minute after 88 MB were deleted, 7 of 25 PUTs got 507. |
| `691f8d7a` | `storm`, `old-disks`, `power-cuts` (4) | held |
| `691f8d7a` | `rescue` (1) | Not played: it types `rescue --sign`, which is gone. `successor` replaces it. |

Service was back at most 13 s after the faults ended. Seats agreed after at most 23 s, but for `months` (36 s) and `old-backup` (43 s), whose generations last 4 s. The limit is 60 s.

## What was replaced, and why

The change was a patch, and is now part of [the checker](../check/README.md).

| Was | Why it was wrong | Is |
|---|---|---|
| Each scene waits 4.2 generations, "for collection to do any harm that it can". | It still passed, but tested less: no deleted object is collected that soon any more. | It waits for 35, and then reads everything back. Blocks that it deletes must still be in three homes after 29.5, and must then go. |
| After a delete, 25 MB must be taken. | Live and kept bytes together may take two quotas. The failed run had sent 191 MB against a quota of 100 MB, and the 507 said so. | Such a 507 passes only if it names `history forget`, nine tenths of two quotas were sent, and it is not the first PUT. That command must then free room for 50 MB. |
| A power cut drops what was not synced. | It left the note in `/dev/shm`, so seats could show that their files were current. A real cut erases it. | The note is erased. |
| `patchwork` puts back an old `roster.cbor`. | Nodes no longer read that file. | It puts back `kept/`. This was not run. |

Four scenes are new.

| Scene | What happens |
|---|---|
| `images` | In a storm, one host's whole ext4 image goes back in time every few seconds, while it and about half the others lose power. Unlike in `amnesia`, the host cannot see that. |
| `keepers-word` | One laptop of three is away, and the others reboot. Writes must flow a minute after `rescue resume`. |
| `undo` | A bucket is written in a storm, and then undone to random times, in storms too. Each key must hold a write that could have been current then. |
| `successor` | Two homes of six vanish as the others reboot. Members vote and restore under load, and share again. With an even seed, the two return in a storm. Nothing may be lost. |

## Runs of the changed checker

| Commit | Scene (seed) | Result |
|---|---|---|
| `fc4fff86` | `undo` (1) | Not played: the storm kept stopping the device that ran the command. The scene now tries once in a storm, and again after it. |
| `fc4fff86` | `undo` (1) | held: 3 undos, 120 keys |
| `46644aa4` | `keepers-word` (1) | Never began, and was killed, as above. The scene then lost its own disks, so its reboots drop no unsynced write. |
| `46644aa4` | `keepers-word` (1) | held: writes flowed within 2 s of the word |
| `fc4fff86` | `successor` (2) | Not played, for the same reason as `undo`, and changed alike. |
| `fc4fff86` | `images` (1) | **Failed** the new check alone: deleted blocks were left 90 s after 36 generations by the clock. |
| `46644aa4` | `successor` (2) | **Failed** it too, with 140 s in place of 90. |
| `5e7d8a89` | `successor` (2) | held: the blocks went 122 s after the 35th generation |
| `5e7d8a89` | `images` (1) | Not finished: the new check took the album for the partition with over 240 records, and it had 204 objects left. The record up to then held. |
| `691f8d7a` | `images` (1) | held: the blocks went after 135 s, of 140 allowed |
| `691f8d7a` | `power-cuts` (1) | held, with the notes erased |
| `691f8d7a` | `quota` (1) | held: 17 of 25 MB were taken, up to 186 MB in all, and 50 MB more within 7 s of forgetting |

A reviewer who had not written the patch found that form of `quota` weaker in two ways: it had dropped the scene's usual end, and could excuse all 25 refusals. The patch has both mended, so the `quota` above is not its last form.

**The bound on collection was wrong twice.** The first guess was that hosts look for garbage every 30 s. However short the timers, a round takes eight visits of 5 s and 3 s for each partition,
and an upload must be garbage in two rounds. The second mistake was to count generations by the clock: one of 5 s lasted 5.3 s.
A trace with no faults, and generations of 2 s, settled it. The delete came in generation 7, its kept record went between 36 and 40, and the blocks went 70 to 80 s later.
With such short generations the two rounds hide much, so the check shows that the disk comes back, and not that it does so within 35 days.

## Loop devices that hung

For about a quarter of an hour, every `mount -o loop` on the machine hung. Twelve loop devices were backed by FUSE files named `/image`, like those of the lab's slow disks, whose server did not answer.
`mount` asks each loop device for its file. The two runs that were waiting were killed, and played once the devices had gone.

## Not checked

The witness was not run. No run took the storms' share of refusals against 0.4's. No record was taken of `rescue read`, `rescue lacking` or a rolling upgrade between levels, or of a restore that lacks writes.
