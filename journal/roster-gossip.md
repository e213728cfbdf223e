Packages: roster. Release: 0.1. Status: current.

# Gossip by digests

The roster changes a few times a day, and a revocation must still be everywhere within 10 s. So a change is
announced at once as a 32-byte digest and pulled by those who differ, and at rest a node makes one small call
every 5 s: 51 KB an hour before headers.

Pushing the statements would save a round trip a hop. But a vote counts only after its signer's admission, so a
receiver would have to hold statements from unknown signers, which is unbounded junk. A pull takes all
differing buckets as one batch, and whatever still has no say is dropped.

The first version rested 2 s after a fruitless pull while holding one of its three pull slots. Every neighbour
announces the same change, so all pulls but the first are fruitless, and the next change would have queued behind
them. Announcements now carry their digest into the queue and are skipped once it matches, and resting holds no slot.

Each change refolds everything and rewrites the file: 95 ms and 4.4 MB with 4,000 members admitted by vote
(18 ms with all of them in the charter). An incremental fold would be quicker, and a second copy of the rules. Instead
changes are limited to one a second after a burst of 20, so a host that restates its terms ten times a second costs
others about a tenth of a core, and a revocation still passes through.

Starting checks no signature, only the file's checksum: 43 ms and 10.4 MB of heap at that size.

## A node with no roster yet

The first end-to-end test of joining failed in 2 runs of 8: a stranger could not ping a newcomer, though both
reached every member. The first guess was that the newcomer rooted a tree of its own. The counters showed otherwise:
its inviter's gateway had dropped 17 packets as `no_route`. With no roster, the newcomer took every neighbour for a
host, and sent its replies through one that forwards nothing. Links now say whether they carry transit.
