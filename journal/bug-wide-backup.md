Packages: gateway. Release: 0.4. Status: current.

# Transfers that filled a line got 503 after 45 s, on every try

**Found** by model testers of the clients and of the network. With 128 requests at 20 Mbit/s, or the default ten at 1 or 2 Mbit/s, backups and restores lost files.

**Cause.** Each request could always have a block on its way, and all shared the line. Only a whole block to or from the client counted as progress.

**Fix.** Package `flow` bounds a gateway's blocks on their way to about 3 s of what was lately stored, from 2 to 32 MiB. Half of the turns go to the oldest request, and half go round.
Bytes that move are progress for their request and for all that are queued behind it, but not for earlier ones, so a stuck request still gets its 503. Reads follow the same rule.

Ten restores from hosts at 1 Mbit/s then still failed, for two more reasons. Each gateway ordered as much as the queue that it found, so queues grew past the minute that a pull can name.
And a pull that smaller ones overtook was taken for a sleeping host. A gateway now orders at most 3 s ahead, and a place in a long queue is progress for three times its expected wait.

**Tests.** `TestABackupThatFillsANarrowLineLosesNoFile`, `TestARestoreThatFillsANarrowLineLosesNoFile`, `TestTenBackupsAndRestoresWithHostsOnNarrowLinesLoseNoFile`, and those of `flow`.
The tester's script stored 400 of 400 files at the first try, sending 445 MB for 419. The aws cli with 128 requests stored 64 of 64 files of 9 MiB.
With 128 requests at 2 Mbit/s each way, aws and rclone stored and restored 128 of 128 files; rclone, whose five minutes no sign extends, tried many again.
All three clients stored and restored 70 MiB at 1 Mbit/s each way. Those runs had 503s only at instants shared by all their gateways, while the test machine had stalled for want of memory.
Ten members with a mix of them each stored and restored 12 MiB at once, with hosts at 1 Mbit/s.

**Cost.** On a full line a request may wait for many minutes. If every disk stalls, the 45 s begin when the block's last copy has left.

**Tried and failed.** Small blocks that could exceed the common limit would starve large ones, so they have a megabyte of their own. A resent block is behind younger ones on the wire, and must count as that.

**Left.** In simulation, 1 request in 400 needed a second try with ten members of 40 requests each and every line at 1 Mbit/s, and 1 in 75 with 25 members. One cause has since been [found and fixed](bug-overtaken-pull.md); those two loads were not run again.
