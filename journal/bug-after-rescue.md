Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Seats that a rescue gave up served old answers, and acknowledged writes that were then lost

**Found by** a model checker of the promises, on real processes.

**How it showed.** Three of a partition's seats and a gateway slept, and the members rescued the partition and wrote to it. The sleepers woke while the rest slept. Their gateway read the old version, and its PUT
got 200 and was dropped when the branches met. By day the same happened in the first second after their return.

**Cause.** Nothing fenced the old epoch. Its majority served until it happened to hear of the rescue.

**Fix.** Package `internal/index/fence`. A host that has started, or has been out of touch for 90 s, serves a partition only once a ranked host that is sure, or half of the near homes, hold the same rescues as it does.
Every request checks for the lapse itself, by both clocks, so it cannot beat a timer after a sleep. A rescue serves only when most near homes hold it, and 98 s later. By then a seat that was given up
has either been told, or has lapsed and must meet one of those homes. A removed laptop cannot hold a hearing, so it stops serving on any host's word.

**Tests.** `TestSeatsThatWereGivenUpServeNothing` (asleep, switched off, cut off), `TestARescueOutwaitsANap`, and `TestASeatThatStayedAwakeVouchesForOneThatWakes`, in `internal/index`. The first two fail with `a is "1"; want a refusal`
when their guards are removed. `TestRescueOfSleepersLosesNothing` read at once after a rescue, and now waits those 98 s first.

**Cost.**
- At night, if all of a partition's awake seats sleep, restart or lose the network for 90 s, it answers 503 until half of its near homes are up. Before, most of its seats were enough.
  With only two laptops awake, an outage at either home is such a case: see [night-blip](bug-night-blip.md).
- Each plan of a rescue takes about 100 s longer.
- A host that hears no other home for 4 s pings one. A new call, `index.muster`.

**Still open.** Given-up seats that stay awake and in touch with each other, while cut off from the rest, go on serving. So do those that wake while the rest sleep, with laptops of half the homes in their roster that all missed the rescue.
That takes a changed roster or a restored disk: see [sibling-unfences](bug-sibling-unfences.md). By day they hear the rest first: they wait a second for those that seem awake, and 30 s if one names a later rescue (`TestGivenUpSeatsOfMostHomesHearTheRestFirst`).
`TestGivenUpSeatsThatStayAwakeServeNothing` shows the first case.
What they see is exactly what the last laptops of a night see, so no rule can stop one and allow the other. A lease that most homes renew would have to outlast a night, and a rescue would have to wait for it.
I did not try that: it would hold every rescue up for over a day, and end service on any longer night.
