Packages: index. Release: 0.7. Status: current.

# A summons has the devices speak first

**Problem.** If every disk that had a write is put back, only a device can tell. A change without proof asked the devices that its records named, and all if they were few. `old-disks-unopposed` listed who was missed:
everybody in a morning, the owner of a newer bucket or a newer guest among many devices, and a device that was off. A device was also asked for only its last 256 marks.

| Option | Why not |
|---|---|
| Each change asks every device | 1,024 partitions cannot each ask 5,000. Asking in a morning [jammed a slow mesh](index-no-leaps.md). |
| Devices poll their seats | 5,000 devices with three partitions each would make 1,500 calls a second at one poll in 10 s, and mostly for nothing. |
| [Devices follow the hosts' runs](old-disks-and-liars-checked.md#what-would-end-old-disks-unopposed) | Presence does not tell a reboot from a sleep, and misses a quick one. Nor does a device know the seats of a forgotten epoch. |
| Devices register with the seats | Old disks forget that too. |
| **The proposer spreads a summons with presence** | Built. It is one notice of 12 bytes, which names the partition and the proposer. A node that was away gets it by comparing tables, as it does sleeps. |

These were weighed by arithmetic. Only the last was built.

## The rules

They are in [the manual](../docs/contributors/old-disks.md#summons). Three came from asking who could abuse them:

- A device may now object at any time, so a guest who may write could have locked the owner out. The owner can still change the policy.
- Old disks may lack the guest's grant, and its word would count for nothing. A permit cannot help, as a former guest keeps that for ever. So the guest shows the owner's signed policy, which counts only if the seats lack it.
- One member with many devices could have filled an epoch's list of objections. It gets eight places.

**Wrong guess.** It seemed safe to compare marks of any age. But a rescue of 0.4 gave writes up on purpose, and three tests of upgrades then stopped for good. Marks from before a rescue do not count.

At first an attempt failed until the 8 s were over. Its retries probed every warden seven times, and ended at about 13 s. It now waits in the attempt.

Asking all devices stays for up to 256 of them, as it needs no wait.

## Cost

| | Before | After |
|---|---|---|
| A general power cut among over 256 devices | up to 2 s for the users' devices | 8 s more |
| A morning in which the wardens have only slept | no call | no call, and no wait |
| A morning after many reboots | no call | 8 s, and about three calls from each device that uses the partition |
| A device that starts after a summons | nothing | sends its marks once, to two seats: up to 1 MB each |

The 8 s are a guess at presence's 4 s and a new session. They were not measured on a large mesh. A device that is slower objects afterwards.

## What is left

[The limit](../docs/limits.md#several-old-disks): a device that cannot be heard in time, and a guest who may only read. The second rests on marks being unsigned. Seats could sign every answer to a read, but a reader and one lying seat could then still
show a write that failed. Old disks together with a host that jams the summons, or with a lying seat, are two faults.
