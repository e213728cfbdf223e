Packages: index. Release: 0.7. Status: replaced by [waiting for the absent seat](index-no-leaps.md).

# A second look at leaps

A model that wrote none of [the leaps](index-leaps.md) read them, and tried the orders below in simulation. It played no real processes. Leaps have since been [deleted](index-no-leaps.md).

## The limit was mostly none

`several-old-disks` had five cases. Its proof assumed that a bucket must come back by itself. But a limit must hold against a design that refuses, too.

| Case | What would end it | Now |
|---|---|---|
| Every seat answers, and the device that knows is off | Waiting for every device after a general power cut | `old-disks-unopposed`. Its test reads the old version. |
| Laptops are put back to a parked night | Waiting for every laptop on a morning after reboots | The same, with no test of its own |
| A reader is behind a cut | Waiting for the absent seats | Likewise |
| A device is put back to before a restore | Having the lost laptops hear from most homes before they serve | Likewise |
| The device is put back with its laptop | Waiting for the absent seat | `image-with-its-device`. Its test reads the old version after **one** image among three homes, where 0.6 refused. |
| Everything that knew is put back or destroyed | Nothing | The limit |

## Why `image-with-its-device` is not fixed

| Option | Why not |
|---|---|
| A device that has rebooted confirms no leap of two seats | It is safe. But it could then speak only for partitions that it has used since, and on macOS and Windows any restart counts. Nearly every owner has such a device, so this comes to the last option. |
| The keeper of a rebooted seat cannot confirm | A computer can run another member's device, so the loss stays. Among three keepers, each reboot would stop that keeper's buckets, and all that share their partitions. |
| A device cannot confirm if it shares a computer with a rebooted seat, and has rebooted itself | This is the one to build. No node knows what shares its computer, so seats and devices must report that, and a leap must record it. It was too large to add without a run on real processes. |
| No leaps of two seats (`MayGoBare`) | It ends what is new since 0.6. But a reboot among three homes then always waits for the third laptop, or takes a successor, and no keeper's word is left to end that. |

## A new loss

Seven homes. Two seats sleep and are replaced. Two others are put back to images from before that. The four leap behind a cut, and the owner's devices confirm, rightly.
The other three still have a majority of the forgotten epoch. A new device of the owner's has promised nothing, reaches only them, and has a write acknowledged.
When the cut heals, the owner counts as confirmed, so that write is left out as a failed one.

With the new device on, it objected and the bucket refused, in 3 runs of 3. With it off, the bucket gave the old version in 3 of 3, and a laptop still held the write.
That is `TestANewDeviceLosesNoWriteOnAForgottenBranch`. A witness whose epoch is later than the leap's start could object in the device's place. That is not built.

## What held, by reading

- A device that cannot confirm one leap stays unable after it has used later epochs, and a second leap does not hide the first.
- A grant or a new device that the old disks lack is caught by the owner's book, or by the devices that a reply lists.
- An owner is confirmed before the same change's own leap is added, so not for that one.
- A book that is damaged or short of its tidemark confirms nothing that is earlier.

## The two scenes

`third-home-lost` failed as `keyroute rescue` counted empty partitions that leap only on request. A survey now finds nothing stuck if all its cases are such, and no further laptop is away.
Beside one that is really stuck they still count, so a successor covers what it did before. `TestUnusedPartitionsAloneAreNotFoundStuck` found 1,023 stuck without the fix, and none with it. It costs no message. The scene was not played again.

That changes one test, which nobody else has checked. `TestRescueNamesAHomeThatIsLostInAPowerCut` would now race with the leap, after which nothing is stuck. So the owner's device is off in it, and another member asks for the same words.

`two-of-three` needs the third seat kept as a sleeper across a leap, which changes the rules that the model checks. It stays open, as `two-seats-after-a-leap`.
