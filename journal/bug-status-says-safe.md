Packages: node. Release: 0.4. Status: current.

# `status` confirmed copies that were known to be damaged

**Found by** a model reviewer of blocks and repair. All three copies were truncated and GET gave 503, but `status` said "confirmed in three homes".

**Cause.** A host answered from the block's header alone.

**Fix.** A copy counts only if its file has its full length, and repair does not know it to be damaged. Rot that nobody has read yet still passes.

**Cost.** One more `stat` for each block that is asked about. Nothing else was tried.

**Test.** `TestAShortFileIsNoCopy`. The reviewer's script, which also covers known damage, passes.
