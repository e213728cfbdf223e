Packages: quota. Release: 0.3. Status: current.

# Room for repair, and a way out of a full quota

## Room

Writes and copies both stopped at 99% of a disk. Two members within their quotas filled six homes, one laptop was lost, and 116 of 232
blocks stayed at two copies. Now 0 of 167 do, in the same run.

| Where writes stop | Result |
|---|---|
| 85% of every disk | Too late below ten homes: four homes need a quarter free. Not built. |
| A host's `layout.Share` of what fits without the largest home | Failed the seeded model. That share errs upwards for heavy homes, so the two heaviest went on taking writes, and their third copies filled the rest: 1,940 of 2,000 objects on disks of 200, 400, 800, 200 and 800. |
| The same with the share that rankings really give | Failed on the same disks at 1,690. What fits in theory needs blocks to be moved, and repair moves none. |
| **That, and no more than the lightest home can take of its share after the loss** | Chosen. `TestAFullCooperativeCanRepairItsLargestHome` passes on 4-15 homes that differ up to eightfold. |

The price is space: four equal homes hold 85 where they held 132, and a default quota there falls from 67 to 50. Among 220 it falls by a 220th.
Leaving out the largest home also makes a false offer worthless. The opposite offer, next to nothing, would have cut three homes' space to that
offer, so such a home is left out too.

One member's bound on copies is at most 66% of a disk in the six cases of `TestOneMemberLeavesRoomInASmallCooperative`, and in each under the point
where writes stop. It was up to 95%.

**Left open.** An altered program can have its blocks enter as repair, up to that bound, on disks that others have filled. Refusing copies from the member's own
laptop unless another home confirms them would close the direct way. But the member can also store a block on a host that is not its holder, and let honest
repair carry it in. Half a cure was not worth a call on the repair path.

## Deleted bytes

Deleting 199 MB of 200 freed nothing for two to four days, and restic could not write the lock that it needs to prune.

| Option | Why not, or why |
|---|---|
| Collect sooner | The wait protects slow readers and pending writes. A quota is no reason to weaken it. |
| The gateway tells holders of each delete | A call for every delete, lost while holders sleep, and a claim that anyone can make. |
| Keep a released flag for each block | A change of format, and work for members who never near their quota. |
| **A host that is about to refuse asks the index what is still named** | Chosen. It costs nothing until then, stores nothing, covers failed uploads too, and deletes nothing. |

Forgiveness is bounded, or one member's churn would fill the disks. In a small cooperative with the default quota that bound is above the point where writes stop,
so a member who deletes and rewrites a whole quota can make it "full" until collection.

## Locks

One margin for small objects fails, because the backup that hit the quota uses it up, and large uploads overdraw past it. A grace that
opens for each new session is eaten by nightly backups. So each class of size has its own refilling allowance.

`TestResticHasAWayOutOfAFullQuota` fills 200 MB with real restic and 1 MB objects, then restores, prunes and stores 40 MB, in 30 s in all. A prune that
must repack more than 4% of the quota was not tried, and is expected to need `--max-repack-size 0` first.
