Packages: block, repair. Release: 0.4. Status: current.

# `retire` said "safe to unplug" of blocks that it could not see

**Found by** a model reviewer of blocks and repair. With the disk under `blocks/` unplugged, a laptop that held 60 blocks handed on none, and said that it was safe.

**Cause.** A missing directory listed as empty, and `retire` never asked whether the disk worked. A node that started without its disk took the mount point for it.

**Fix.** "Cannot see" is an error all the way up.

- A listing fails unless the store's directory has something of the store's in it (`look`, in `internal/block/store/disk.go`).
- A disk that holds blocks gets a mark, and the node notes each mark outside that disk. So a start without the disk is known too.
- `Remaining` fails while the disk is sick or a noted disk is absent, before and after it counts. `retire` then stops, and says what to do.
- Files that a listing leaves out, as damaged or unreadable, are counted in what `retire` says it could not hand on.

**What lost.** Calling a store sick until its marked disk returns. A laptop with a replaced disk must refill unaided, and an empty mount point looks the same.

**Cost.** Two empty files. After a disk was really replaced, its keeper deletes one of them before the laptop can retire.
A tester then found [a way round it](bug-upgraded-unplugged.md), through an upgrade.

**Tests.** `TestNothingIsSafeToUnplugWhileItsBlocksAreOutOfSight`, `TestNothingIsSafeToUnplugAfterAStartWithoutItsDisk` and `TestADiskFromBeforeMarksGetsOne`.
The first two fail without the fix, and the reviewer's script passes with it.
