Packages: admit. Release: 0.4. Status: current.

# In an outage, queued uploads were refused one by one, over minutes

**Found** by a model tester of the [fix for full lines](bug-wide-backup.md), which caused it. Sixty PUTs were in progress when two of three homes slept, and the last got its 503 after 251 s.

**Cause.** Requests were invited two at a time, each to find the outage by itself. The bytes that each sent in vain, and the end of its invitation, counted as progress for all behind it.
Blocks that waited for a turn had the same fault, so it took no `Expect`.

**Fix.** When a write fails for want of hosts, every queued write asks at once, for itself, whether two homes and its bucket's seats answer, and is refused if they do not.
Holders with stalled disks would answer. So if no block was stored since the failed write began to send, moving bytes are no progress for the queues until one is.

**Tests.** `TestQueuedUploadsAllLearnOfAnOutageInTime` (holders, seats or both asleep; with and without `Expect`), `TestAFailureRefusesOnlyThoseWhoseOwnCheckFails`,
`TestAfterARequestSentInVainOnlyAStoredBlockIsProgress`, `TestRequestsThatFailInAnOutageAreNoProgressForThoseBehind`. In the tester's script the last 503 came after 23 s.

**Cost.** While writes fail, each queued one makes a few small calls, at most every 5 s. On a line that needs over 45 s for a block, one failure can cost the queued requests a try.

**A first fix** only stopped the progress of uninvited requests after any unstored block. That left out the blocks that wait for a turn, began the 45 s only at the first failure, and took a client's hanging up for an outage.

**Rejected.** Refusing the whole queue with the first one's error: one unlucky search, or another bucket's outage, would use up a try of every file.
Inviting everybody: their blocks would still take turns. Counting only stored blocks as progress: the 503 would come 45 s after the last of them, and narrow lines would fail.
