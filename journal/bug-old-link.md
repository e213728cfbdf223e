# A version 2 link for 30 days is refused at first, and works from day 23

**Fixed for a link that has been refused. Impossible for one that nobody tries early,** while version 2 links work at all.

**Found** by a model tester of the clients. The link got 400 when it was made, and opened the object 24 days later, when its maker thought it dead.

**Cause.** Such a link says when it expires, but not when it was made.

**Fix.** The gateway records a hash of each rightly signed link that it refuses as too long, in `refused-links/`, and refuses it from then on. S3 keys belong to one gateway, so no other need know.
If it cannot record one, as past 10,000, the refusal says that the link will work later.

**Tests.** `TestAVersion2LinkThatWasRefusedNeverWorks`. `TestAVersion2LinkDoesNotWorkWeeksAfterItWasMade` is the expected failure.

**Cost.** One look at the disk for each request by such a link. A later link for the same object, key and second of expiry is the same link, and is refused too. So is a good one that was tried while the gateway's clock was too far behind.

**Why the rest cannot be fixed.** In its last week, an untried link for 30 days is the same bytes as one made then for 7, and the gateway has seen neither. It must take both or neither.
To take neither would end `s3cmd signurl`. Such a link works for at most 7 days, all within the time that its maker chose.
