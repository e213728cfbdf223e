Packages: s3, object. Release: 0.4. Status: current.

# An upload that another overtook was dated too late, so a sync kept its old contents

**Fixed.** It came with the fix of [same-start-304](bug-same-start-304.md), and was never released. **Found by** a model tester of the fixes.

**How it showed.** A file changed during its slow upload, and a second sync sent the new contents. The slow upload then replaced those, dated after the change. Later syncs sent nothing.

**Cause.** An upload was dated after whatever it replaced.

**Fix.** Its date is moved on only past one that is at most 2 s ahead of its start. Conditional reads already allow for a date that goes back.

**Cost.** A change within 3 s of the start can still be missed so. Of five or more uploads of one key that begin in one second, two can get the same date, as the manual says of versions that race.

**Test.** `TestAnUploadThatIsOvertakenKeepsTheDateOfItsStart`.
