Packages: object. Release: 0.6. Status: current.

# A key could overwrite a whole bucket and raise no alarm

**Found** by a model tester of versions and undo, and by one of the page.

**How it showed.** A key overwrote each object 17 times, and `status` said that all was safe. An earlier change, such as a rename or a backup's prune, also hid a smaller one.

**Cause.** Only each name's latest 16 writes were looked at. Only a bucket's largest change was kept, and a notice was sent once for each bucket.

**Fix.** All writes of the last two weeks count, and sorted periods keep that from taking quadratic time. Each author's largest and latest change are reported, each with its own notice.
Objects that are over a day old are also judged by themselves, as junk that is added first would lower the share.

**Cost.** Memory grows with the writes to the 500 sampled names. A change that 0.5 has told of is told of once more.

**Test.** `TestNoOtherWritesHideAMassChange`.

**Not done.** A rename on the page still counts as a mass deletion. Enough junk can still leave fewer than ten true objects in the sample.
