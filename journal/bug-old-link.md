# A version 2 link for 30 days is refused at first, and works from day 23

**Found** by a model tester of the clients. The link got 400 when it was made, and opened the object 24 days later.

**Cause.** Such a link says when it expires, but not when it was made. In its last week, a link for 30 days is the same bytes as one made then for 7.

**Fix.** None is possible while version 2 links work: no gateway can tell the two apart. The refusal and the manual say that the link will work in its last 7 days, unless its key is removed.

**Test.** `TestAVersion2LinkDoesNotWorkWeeksAfterItWasMade` shows the bug, which is open.

**Cost.** None.

**Not done.** To refuse version 2 would break `s3cmd signurl`. To honour the date from the start would let the link work for all 30 days.
To remember refused links would cover only those that were tried, and only on that gateway.
