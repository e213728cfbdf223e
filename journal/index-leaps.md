Packages: index. Release: 0.7. Status: replaced by [waiting for the absent seat](index-no-leaps.md).

# Leaps, in place of the keeper's word

## The problem

A rebooted disk may be an old image. Release 0.6 let a keeper vouch for one, and [a wrong word](bug-wrong-word.md) undid acknowledged writes. So did [two images](bug-several-old-disks.md) while a third seat was away.
Both were caught only if a device that knew happened to be on. Leaps replaced this, and were [deleted](index-no-leaps.md) before any release had them.

## The options

| Option | Result |
|---|---|
| Remove the word, and wait for every seat unless most are live | Safe and small. But three homes stop about five times a year until a traveller returns. After a general power cut that 3% of laptops do not survive, 44% of partitions with 19 seats wait for a verdict (calculated). |
| Go on only once every device has confirmed | An old disk does not know who writes to its partition, so that means every device of the cooperative. |
| Let rebooted seats serve their old epoch to owners who confirm | No fork is decided, but the writes still lie on a dead branch if the absent seat has a later epoch. Seats could not move either. |
| Go on, refuse each owner until they confirm, and keep the epoch's number | The absent seat returns with a higher number, and the confirmed owners' new writes are set aside. One old disk would then lose writes, which 0.6 did not allow without a word. |
| **The same, with a jump of the number, and a merge of what the absent hosts bring** | Built. |

What a device notes had options too.

| Notes | Result |
|---|---|
| The mark of its last write | Not enough. A later write can be on the two disks that answer, and an earlier one on neither. |
| Every mark of the epoch | A backup makes a million in a day. |
| The epoch's number alone, synced once | The device could not confirm after its own power cut, which is the main case. |
| **Each seat's last commit, synced before an answer is used** | One slot of 512 bytes for each partition. |

## What the model showed

`seat/model/leap.pml` has whole changes as steps, so that it can have several epochs and forks.
With three hosts and one disk that is put back at any reboots, it holds for four epochs (12 million states). It finds a lost write without the refusal, without the book, and without the merge.

Its first form held for the wrong reason. The seats that made a leap counted as witnesses of it, so none got a seat again and no leap ever served. `-DSTUCK` asserts that no write follows a leap, and Spin could not refute it.
The model has one owner, one device and one open leap, and no readers but that device.

## What building it showed

- **A promise before the decision can never be taken back.** If the change then fails, the device would refuse the ordinary next epoch for ever. So a leap confirms nobody, and a second change does.
- **The absent seat's records have one holder.** Seats take a record only from two, so the merged write was dropped again, and the leap closed on the old version. While an owner is unconfirmed, that rule now rests for their records. A lying seat can use that time to pass on what one of their devices has signed.
- **The absent seat may know only that there were later seats.** Those are then awaited too.
- **A policy keeps no history**, so seats cannot find a former guest. The device that shuts one out disclaims that epoch instead.
- **A revoked device's record stays aside** even if the absent seat brings it, as it looks just like a forgery. The leap closes without it.

## Cost

- A request syncs one sector if its partition has changed since the device last heard: 0.45 ms on this machine's disk (`BenchmarkNote`). A write does so once or twice. Guests who only read never do. A spinning disk was not measured.
- Each commit of a host renames one empty file.
- After a power cut with a seat away, an owner with a device that is off waits for that seat, for two days at most. No generation begins meanwhile, so space is freed later and locks end later.
- A general power cut delays each partition by 2 s if a device is off, as the proposer asks for objections.
- Two seats of three go on without a sleeper, so they then need each other until the third has been heard and seated, which takes two changes.

## What is left

The scene `two-of-three` failed its third round in both runs, on three shared cores. The third laptop had been back for 8 s when another went, and the gateways still knew an epoch of two seats. The first two rounds went on in 2 to 9 s after their wait.
The word kept the third as a sleeper. A leap could too, if a sleeper's count of missed epochs allowed for the jump, and a host could be given the records in the change that hears it. Neither is built or modelled.

`two-images` was played once, overloaded and with generations of 4 s, and was stopped before its record was judged. Service came back after 74 s, and one partition's seats still differed then.

The model's search with four hosts and two images did not finish, and neither did those without the jump, the promise or the named hosts. Tests with guards cover the last two.
