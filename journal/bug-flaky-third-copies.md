Packages: repair. Release: 0.6. Status: current.

# Third copies waited for a holder that had declined, and a test failed by chance

**Found by** a model developer, in 2 of 60 runs of `TestThirdCopiesComeFromTheHolderWhoseLineIsFree` on 0.5.

**Cause.** The second holder has a head start of a second for each batch of third copies. It kept that after it had answered that its line was full.
By reading, the test's 100 blocks make four batches or five, as goroutines happen to run, and it allows five seconds.

**Fix.** A source that has declined loses its head start. The old test is unchanged.

**Test.** `TestAHolderThatDeclinesAThirdCopyLosesItsHeadStart` in `internal/repair`.

**Cost.** The first holder sends a third copy up to a second sooner, where the second's line is full.
