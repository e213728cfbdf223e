Packages: index. Release: 0.4. Status: current.

# Leads about seats that led to no change

## All three laptops are stopped just after the founding

Founding the 1,024 partitions takes about ten seconds on loopback. A model fixer of the seats stopped all the laptops during that time.

| Then | Result |
|---|---|
| All start again, on real processes, with and without reboots (6 runs) | Every partition served within 30 s. |
| All start again, on the virtual clock: 3 to 5 homes, once or twice stopped, shut down, crashed or cut off (240 seeds) | Every partition served within a minute. |
| Two of three start again, on real processes | The 524 partitions that had not been founded waited, and 5 of 16 new buckets got 503. `status` named the third laptop. |

The last is the same as if the third laptop had never been started, and no data is at stake. It cannot be mended without giving up the one empty disk that a quorum allows for:
A and B found a partition, A loses its disk while B sleeps, and A and C found it again. The manual now says to have all the laptops on together.

## Three homes that lost a laptop under 0.3 need a rescue after the upgrade

Seen once by a model tester of the operator's tools. 0.3 keeps the lost laptop's seat even once it is revoked, and leaves neither a note nor a will. So the upgrade is a restart of two disks of three that can show nothing,
which is [one-home-stops-all](bug-one-home-stops-all.md). To go on without the revoked seat is the rule that was [undone](bug-gone-and-old-disk.md). The README says to replace the laptop before the upgrade.
