Packages: block. Release: 0.4. Status: current.

# A host that started on a full disk stayed broken

**Found by** a model reviewer of blocks and repair, on ext4 as an ordinary user: 40 s after 50 MB was freed, the host still said that its disk did not work.

**Cause.** The store deleted `incoming/` at its start, could not make it again, and never retried. A directory that could not be read at the start also needed a restart.

**Fix.** The directory is emptied and kept. Each proof makes it again if it is missing, unless the disk has gone.

**Cost.** None, and nothing else was tried.

**Test.** `TestAStoreThatCouldNotPrepareItsDiskRecovers`, which fails without the fix. The reviewer's script, on a real full disk, passes.
