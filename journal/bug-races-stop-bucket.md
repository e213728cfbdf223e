Packages: index, roster. Release: 0.6. Status: replaced by [level 3 as the oldest that runs](refusing-old-programs.md).

# Racing PUTs spent the allowance for changes of versioning

**Found** by a model tester of the fixes of [old-seats-fail-plain-puts](bug-old-seats-fail-plain-puts.md) and [repeated-delete-gets-507](bug-repeated-delete-gets-507.md). It was in no release.
With laptops of 0.5, after three minutes of races on one key, a device's first change of versioning [stopped another bucket](bug-versioning-stops-bucket-on-old-seats.md).

**Cause.** Both fixes ended epochs. Seats of 0.5 end only 64 a day for a device, whatever the reason.

**Fix.** A write that the seats cannot trace ends no epoch, and a delete does so only from level 3.

**Cost.** Those requests get 503 and 507 again in such a cooperative, which is less harm than a stopped bucket.

**Tests.** `TestAPlainWriteThatWasReadAndReplacedIsNotMadeAgainOnOldSeats` and `TestADeleteThatFindsNoRoomEndsNoEpochWhileSeatsMayRunAnEarlierRelease`.
