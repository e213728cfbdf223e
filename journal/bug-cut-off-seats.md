# Given-up seats that stay awake and in touch with each other go on serving

**Found by** the model that fixed [after-rescue](bug-after-rescue.md), which left it open.

**How it shows.** Three seats and a gateway are cut off from the other four homes, and stay awake. The members rescue the partition, and write. The gateway still reads the old version, and its writes can be outranked later.
`TestGivenUpSeatsThatStayAwakeServeNothing` is marked as open.

**Cause.** A seat doubts only when it has slept, restarted or heard no other home.

**Why it stays open.** Such seats see exactly what the last laptops of a night see: each other, a gateway, and silence. And the rest see exactly what they would if those laptops were gone. So only two of these can be had:

1. A few homes serve for as long as the others stay away.
2. A rescue serves within minutes.
3. Given-up seats that are awake serve nothing.

The third takes a lease for every seat, renewed by half of the homes, which every rescue outwaits. It must outlast a night, so every rescue would wait for a day. And it must end, so buckets would stop whenever most laptops
stay shut for a weekend, with no rescue in sight. That was designed and not built: such weekends are common, and this bug takes members who sign for laptops that are running.

**What was done.** Laptops that never sleep, which are the likeliest to be awake behind a cut, [hold such leases](bug-night-blip.md), and a rescue waits a day for those that are silent. A cut that heals within that day does no harm.
Their service does not end with the lease while they hear each other, so a longer one still does.

**The other case** is that of seats which wake while the rest sleep, and make half of the roster that they know: laptops were added or revoked meanwhile, or a holder of the rescue was restored from an image.
No rule can stop them, as half of all homes must be able to serve. A holder whose disk was [emptied](bug-empty-disk-restarted.md), or is [seen to be restored](bug-several-old-disks.md), does not count for them.
