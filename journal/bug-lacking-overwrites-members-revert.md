Packages: object. Release: 0.6. Status: current.

# `rescue lacking --copy` overwrote a return to earlier contents

**Found** by a model tester of the fixes. It came with the fix of [lacking-hides-newest-after-copy](bug-lacking-hides-newest-after-copy.md), and was never released.

**How it showed.** After a restore the member edited a file, and then stored its earlier contents again. `--copy` put the lost laptops' version over that.

**Cause.** Any write with the bytes of an earlier found record passed for a client's copy of it.

**Fix.** That holds only if all writes since the restore have moved forwards through the found versions. The bucket's history says so.

**Cost.** One more round for such a key.

**Test.** `TestAnEditThatWasTakenBackIsALaterWrite`.
