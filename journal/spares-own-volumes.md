Packages: repair. Release: 0.3. Status: current.

# A backup on two volumes

## Problem

An 11 GB backup lay on about 620 volumes, and a restore needs them all. With 30% asleep none completed.

## Options

`keyroute-lab repair`: 45 TB of 4,000 members placed by the real code on 600 equal disks, each backup written in 20 runs with 30% asleep.

| Design | Restores at 30 / 50 / 70% asleep | Volumes | Disks' fill: deviation, fullest | If a tenth of laptops die: backups harmed, and by how much |
|---|---|---|---|---|
| Three copies | 0 / 0 / 0% | 618 | 7.8 points, 88% | 45%, by 0.2% |
| Spare copies | 0 / 0 / 0% | 618 | the same | 34%, by 0.2% |
| Own volumes | 94.0 / 74.3 / 40.1% | 2.3 | 12.1 points, 99% | 0.21%, by 44% |
| **Both** | 95.2 / 77.9 / 44.3% | 2.3 | the same | 0.16%, by 44% |

The target at half asleep was 78%. Backups that meet a full host move to a third volume, and full hosts have no room for spare copies: only 0.56 of the 0.75 fits.
Cutting the space that spare copies leave free from 5% to 2% gave 77.5% to 77.9%.

The fullest disk passes the limit on writes because a writer cannot know that a sleeping host is full, and its stand-in later hands the blocks on.

On real processes (`drill workloads/restore.json restore`) restic restored 1 GB at 88 Mbit/s of a 100 Mbit/s line by day, and whole, at 73 Mbit/s, with 30% asleep.

## What it changed

**Stand-ins now sign for writes.** Otherwise a night's backup strays to whatever volume is awake. The first run, `host-backups`, then reported
a block in a single home. The audit times copies by those that remain, and a stand-in had apparently handed its copy on. Hosts now list what they have
handed on. That run had no sleepers: I had let a host that took 0.7 s to answer be replaced, which a member's full uplink causes by itself. It now takes
presence's word, a failed call, or 1.5 s.

**Quota** is enforced by each host for its share, 750 MB at full size. The hosts of a member's own volumes now allow 6 GiB for each. No host knows
the member's total, so own and other volumes together can hold twice the quota. Among 24 hosts or fewer the allowance is off.

Only buckets that are not shared use own volumes. A shared film or album needs many uplinks more than it needs to be whole.

## Later runs

The same drill, beside another on four cores, restored at 88 Mbit/s by day and whole at 58 Mbit/s with 30% asleep.

With half asleep (`drill workloads/restore.json album`), rclone's defaults fetched 118 of 400 photos in 75 s, as each sleeping one held a slot for ten tries.
With two tries and eight transfers, which `keyroute settings` now sets, it fetched all 393 readable ones in 64 s.

## Left open

Twice the quota: a host would have to ask the member's own volumes' hosts what they hold, and those sleep. Blocks passed off as repair: a host cannot tell one from the last copy of a real block,
because receipts are not kept. Refusing either would risk a real copy, and both are bounded, so neither was built.

## The drills stopped seeing repair

`loss`, `return` and `second` failed with no bytes sent. A drill ran as one member, so its 500 large objects lay on 8 own volumes, and the home that it kills had 1% of the copies, all with spare ones.
I first guessed that writers were passing over a busy home. Those drills now use shared buckets. `loss` then repaired 563 MB in 30 s, half of it from spare copies in place.
It used 61% of the uplinks, so it still fails its aim of 70%. On own volumes, the fullest home's 702 MB took 107 s, and the busiest home sent 3.8 times the mean.
