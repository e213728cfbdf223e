Packages: s3. Release: 0.1. Status: current.

# What the first use of the whole system found

The end-to-end tests were written before the mesh could carry a packet, so their first run was the first time that the
layers met. The seven clients had been run against the handler over an in-memory store beforehand, which left nothing
to wonder about in that layer when something failed.

## Ready was not ready

For 10 to 35 s after the demo said "Ready", a CreateBucket got "0 of 5 seats answer". It happened on a saturated
machine and hardly ever on a quiet one. Six seconds after the start, one host had 368 seats with none serving, 989
goroutines and 2,649 call time-outs: each host was opening all its partitions at once, and the one that a client wanted
waited among them.

The demo could have waited for every seat, and with that wait added locally the tests that had failed passed. It was not
kept, because a real cooperative after a power cut has the same queue and nobody to wait on its behalf. The index now
serves an awaited partition first and trickles the empty ones. With all 15 nodes pinned to two cores, the first
CreateBucket then succeeded 6.2 s after the demo's start.

## 162 MB for a 2 GB file

The limit is 150 MB, and 200 MB files had passed at 122 MB. The download was not the cause: a heap profile during the
upload had 21 MB of sealed blocks and another 17 MB of the same blocks copied into their messages, which the collector
then doubles.

| Option | Gateway's peak | Cost |
|---|---|---|
| 20 spare blocks, one per transfer | 162 MB (2 GB file), 150 MB (600 MB) | |
| 12 spare blocks | 115 MB (600 MB) | Shrinks read-ahead too, which was not the problem. |
| 20, with a block being written counted twice | 122 MB (2 GB) | None for one upload, which keeps 6 in flight. |

The last was kept. Removing the copy would be better still, but needs calls that take a body in two pieces.

## Small files

In the lab, with about 60 ms between homes, one client in a loop saw these medians for 20 KB objects: HEAD 83 ms,
LIST 67 ms, DELETE 130 ms, GET 158 ms and PUT 272 ms. Large files already ran at the line's rate, so the PUT was the
worst gap. It read the current version before its first block left, only to learn the generation, which is one whole
round of the four.

After c0634a5 overlapped the two, a second run could not show the gain. rclone's 300 small files went from 23.2 s to
21.3 s, but the aws cli's from 9.5 s to 13.7 s, and the loop saw PUT 358 ms and GET 275 ms, although that commit does not
touch reads. The machine's load was about three times as high, and other changes had landed between. The comparison
needs a quiet machine.
