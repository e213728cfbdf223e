Packages: s3. Release: 0.4. Status: replaced by [dates by an upload's start](dates-and-repeats.md).

# Two uploads that began in one second got one date, however far apart they ended

**Fixed.** It came with the fix of [sync-misses-edit](bug-sync-misses-edit.md), and was never released.

**Found by** a model tester of the fixes.

**How it showed.** A reader who held the first got 304 for the second, and a download that resumed with `If-Range` joined the two.

**Cause.** A date was moved on only if it equalled the replaced version's latest stamp, which after a long upload is not the date that readers hold.

**Fix.** An upload takes at least the second after the replaced version's date, so it repeats no earlier one's either.

**Test.** `TestUploadsThatBeginInOneSecondGetDifferentDates`. The tester's script passes.

**Cost.** That caused [overtaken-upload](bug-overtaken-upload.md), so it holds only for a date that is at most 2 s ahead.
