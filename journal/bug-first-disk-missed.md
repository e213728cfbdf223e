Packages: block. Release: 0.4. Status: current.

# `retire` refused over a disk that never existed

**Found by** a model tester of the fix of [`upgraded-unplugged`](bug-upgraded-unplugged.md), which caused it. A laptop ran once without blocks, and its keeper then mounted an empty disk on `blocks/`.

**Cause.** "An index, no notes and an empty directory" also describes a new laptop that has stored nothing.

**Fix.** The directory of notes is made at the first start, so only an upgrade finds none. It costs nothing more.

**Test.** `TestADiskThatNeverHeldABlockIsNotMissed`, which fails without the fix.
