Packages: index. Release: 0.1. Status: replaced by [snapshots](listings-snapshots.md).

# Listings compare digests, and follow no log

## Problem

A gateway keeps a sorted copy of each bucket, and must bring it up to date in one round, linearizably, while seats move. The
starting design used a cursor of (epoch, seat, sequence), with range digests across epochs.

## Options

A log needs a second table written at every commit, a cursor for each seat, and the digest method as well, since every
partition changes epoch most nights. A seat that was not in the last quorum would also replay what the gateway already has. I did not build it.

Digests alone take a round for each level of the tree, which is too slow for the usual case of a few new entries.

## Choice

Digests, with a guess. A digest includes the total of the version counters, and each write adds about one. So the difference
tells a seat how many of its latest writes the gateway lacks, with no cursor at all. It sends those from a ring of 512 in
memory. The gateway accepts them only if its digest then equals a majority's, so a wrong guess costs rounds and nothing else.
Seats catch up from each other in the same way.

The cost is that the gateway holds each name's version a second time, 32 bytes plus the tree's slack.

## What failed

Past the ring, changes are found by splitting ranges. With 16 rounds at once, 5,000 changes in a million entries took 56.5 s,
four times as long as fetching the whole bucket (13.3 s). The rounds were small and waited on latency. With 64 at once,
and a page counting as four, they take 14.6 s and 29 MB, against 142 MB for the whole.
