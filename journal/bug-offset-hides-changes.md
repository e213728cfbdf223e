Packages: s3. Release: 0.4. Status: replaced by [dates by the laptops' clocks](bug-sync-slow-clock.md).

# With `clock_offset`, `aws s3 sync` never backed up a changed file

**Replaced in 0.7** by [dates from the seats' clocks](bug-sync-slow-clock.md). A sync from a computer with a slow clock can again miss a change, as it can on Amazon S3.

**Fixed.** It came with the fix of [clock-offset](bug-clock-offset.md), and was never released. **Found by** a model tester of the clients.

**How it showed.** A device's clock was an hour slow, and corrected by the setting. A change that kept a file's size, within an hour of its upload, was skipped for good, and the sync exited with 0.

**Cause.** The object was dated by the corrected clock, and the file by the system's.

**Fix.** A write from loopback is dated by the earlier of the two. Clients on other machines keep the corrected one.

**Test.** `TestAnUploadIsDatedNoLaterThanByItsClientsClock`. The tester's script passes.

**Cost.** The setting does not cure [sync-slow-clock](bug-sync-slow-clock.md) for the device's own uploads. A client behind a tunnel counts as local, and may send a recent file twice.

**What failed.** At first a copy within a bucket kept the corrected clock. A model tester of the fix saw a mirror in the same bucket skip an overwrite, which was dated before the last copy.
Once copies were dated back, a reader with a right clock got 304 for one, as only uploads kept the time of their commit. Another such tester found that. Every write of an object now keeps it:
`TestAReaderWithARightClockSeesACopyThatIsDatedByASlowOne`.
