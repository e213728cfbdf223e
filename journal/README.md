# Journal

Why Keyroute is as it is: one file for each decision, with the problem, the options, their numbers and what failed. An entry
describes the code of its day, in the words of its day. [The manual](../README.md#manual) describes today's. Start with [the baseline](baseline.md).

A design that lost is not in the product. Where one was built, its entry names the commit that holds it. "The starting design" is
the plan from which the work began, which is not in the repository. Earlier entries say *seal* for freeze, *witness* for monitor, and *keeper* for lender.

## Adding an entry

Begin the file with a line like this one, then an empty line, then its title:

    Packages: index, object. Release: 0.7. Status: current.

| Field | Says |
|---|---|
| Packages | Folders of internal/, or of the top of the repository. The entry is listed under each. |
| Release | The first release that had the entry |
| Status | *current* if its decision or fix stands, though details may have changed. *open* if its problem remains. *replaced by* and a link, if its mechanism or its figures have a successor. |

Then run `go run ./journal/index`, which writes this page and that of the bugs. Edit neither by hand.

## Bugs

[Bugs](bugs.md) have a page of their own. Their files' names begin with "bug-".

## api

| Entry | Release | Status |
|---|---|---|
| [One API for a member's actions](one-api.md) | 0.5 | current |

## backup

| Entry | Release | Status |
|---|---|---|
| [Trying to break restores in batches, pins and stored choices](backups-tested.md) | 0.7 | current |
| [Tests of backups and settings that were changed for 0.7](changed-tests-0.7-backups.md) | 0.7 | current |
| [A restore goes by contents, and hands files over in batches](restore-in-batches.md) | 0.7 | current |
| [A backup that runs itself](scheduled-backup.md) | 0.5 | current |

## block

| Entry | Release | Status |
|---|---|---|
| [Stripes, places and waits, checked by a second party](blocks-checked-0.7.md) | 0.7 | current |
| [Tests that changed with the fixes of blocks in 0.7](changed-tests-0.7-blocks.md) | 0.7 | current |
| [Tests that changed with stripes](changed-tests-0.7-jobs.md) | 0.7 | current |
| [The last trials for large reads and whole jobs](jobs-last-trials.md) | 0.5 | current |
| [Fuzzing the rebuilt formats, and a second reading of the plainer code](last-search-0.7.md) | 0.7 | current |
| [Members' lines, through brokers](lending.md) | 0.5 | current |
| [Refusing at night: quickly, before the first byte, and not for deleted data](night-refusals.md) | 0.5 | current |
| [0.7 against 0.6](old-against-new-0.7.md) | 0.7 | current |
| [The data path at evening peak, one bottleneck at a time](peak-block.md) | 0.1 | current |
| [Near capacity: doors, lenders, and the laptops that share a line](reader-doors-and-homes.md) | 0.4 | current |
| [Fewer calls under load](reader-fewer-calls.md) | 0.3 | current |
| [Readers keep what they read, and hosts refer others to them](reader-keepers.md) | 0.3 | current |
| [What each mechanism of the reader is worth](reader-mechanisms.md) | 0.3 | current |
| [Pull first, and let the source decline](reader-pull-first.md) | 0.3 | current |
| [A second look at hashes, audits and the one checker](second-look-at-blocks.md) | 0.7 | current |
| [Small jobs and seeks](small-jobs-and-seeks.md) | 0.7 | current |
| [Stripes: a job on one group, with rows that hosts make](stripes.md) | 0.7 | current |
| [One seek for a small block](volumes-journal.md) | 0.5 | current |
| [Room for the index on the real disk](volumes-real-disk.md) | 0.5 | current |
| [What a sick disk made requests wait for](volumes-sick-disk-waits.md) | 0.4 | current |
| [Sick disks](volumes-sick-disks.md) | 0.3 | current |
| [A small PUT](volumes-small-put.md) | 0.3 | current |
| [How a host keeps blocks](volumes-store.md) | 0.1 | current |
| [Each upload has a key of its own](volumes-upload-keys.md) | 0.5 | current |
| [Upload once, or three times](volumes-upload-once.md) | 0.1 | current |
| [A large object on several volumes](volumes-spread.md) | 0.5 | replaced by [stripes](stripes.md) |
| [One volume for an object, or a volume for each block](volumes-striping.md) | 0.1 | replaced by [stripes](stripes.md) |

## bucket

| Entry | Release | Status |
|---|---|---|
| [Tests that changed with the one commit](changed-tests-0.7-writes.md) | 0.7 | current |
| [A second party tries groups on real processes](groups-on-real-processes.md) | 0.7 | current |
| [A second party on the last fixes of 0.7](last-fixes-checked.md) | 0.7 | current |
| [One way through a whole bucket](listings-one-scan.md) | 0.5 | current |
| [Only the owner sorts a bucket](listings-owner-only.md) | 0.5 | current |
| [A page should cost a page](listings-snapshots.md) | 0.3 | current |
| [Changing grants from two devices](object-policy-ballots.md) | 0.2 | current |
| [A second party's check of the one commit](one-commit-checked.md) | 0.7 | current |
| [One commit, and one outcome for each write](one-commit.md) | 0.7 | current |

## check

| Entry | Release | Status |
|---|---|---|
| [Every scene on the last build](check-0.7-every-scene.md) | 0.7 | open |
| [Scenes that changed in the last check of 0.7](changed-tests-0.7-check.md) | 0.7 | current |
| [Tests that changed with the one checker](changed-tests-0.7-checker.md) | 0.7 | current |
| [The last outside check of 0.7](check-0.7-final.md) | 0.7 | current |
| [A second party on the last fixes of 0.7](last-fixes-checked.md) | 0.7 | current |
| [One outside checker: where the witness went](one-checker.md) | 0.7 | current |
| [The outside check of 0.7](outside-check-of-0.7.md) | 0.7 | current |
| [The last outside check of 0.5](last-check-of-0.5.md) | 0.5 | replaced by [the check of 0.7](outside-check-of-0.7.md) |
| [The last outside check of 0.6](last-check-of-0.6.md) | 0.6 | replaced by [the check of 0.7](outside-check-of-0.7.md) |
| [The outside check, on the index without rescue](outside-check-of-0.5.md) | 0.5 | replaced by [the check of 0.7](outside-check-of-0.7.md) |
| [The outside check, on shared rounds and the journal of blocks](outside-check-of-shared-rounds.md) | 0.5 | replaced by [the check of 0.7](outside-check-of-0.7.md) |
| [The outside check, on the bench, conditions, habits and parity](outside-check-of-the-bench.md) | 0.5 | replaced by [the check of 0.7](outside-check-of-0.7.md) |
| [The last check of the promises](promises-checked-last.md) | 0.4 | replaced by [the check of 0.7](outside-check-of-0.7.md) |
| [Every promise and upgrade, checked from outside](promises-checked.md) | 0.4 | replaced by [the check of 0.7](outside-check-of-0.7.md) |
| [The scenes and scripts, on 0.6](scenes-of-0.6.md) | 0.6 | replaced by [the check of 0.7](outside-check-of-0.7.md) |
| [The witness: figures](witness-figures.md) | 0.7 | replaced by [the one checker](one-checker.md) |
| [The witness on the fixes of 0.4](witness-fourth-round.md) | 0.4 | replaced by [the one checker](one-checker.md) |
| [The witness meets bucket races, sick disks, nights and upgrades](witness-second-round.md) | 0.3 | replaced by [the one checker](one-checker.md) |
| [The witness fills quotas and disks, removes laptops, and measures its machines](witness-third-round.md) | 0.4 | replaced by [the one checker](one-checker.md) |
| [The witness: an independent check of the promises](witness.md) | 0.1 | replaced by [the one checker](one-checker.md) |

## claim

| Entry | Release | Status |
|---|---|---|
| [Tests that changed with claims, packages, deputies and TCP, in 0.7](changed-tests-0.7-fleet.md) | 0.7 | current |
| [Claiming a laptop with a short code](claiming-laptops.md) | 0.7 | current |

## clock

| Entry | Release | Status |
|---|---|---|
| [One clock](one-clock.md) | 0.5 | current |

## config

| Entry | Release | Status |
|---|---|---|
| [Upgrades, home restores, settings and full disks, tried as a member](home-checked.md) | 0.5 | current |
| [Proxies, links and unattended laptops](ordinary-set-ups.md) | 0.5 | current |
| [A restored home folder must not replace the node](restored-home-folder.md) | 0.5 | current |

## console

| Entry | Release | Status |
|---|---|---|
| [What a first founding tripped on](commands-first-founding.md) | 0.1 | current |
| [One API for a member's actions](one-api.md) | 0.5 | current |
| [Settings that run in somebody else's shell](printed-settings.md) | 0.5 | current |

## docs

| Entry | Release | Status |
|---|---|---|
| [Tests that changed with the short manual](changed-tests-0.7-manual.md) | 0.7 | current |
| [Half the manual, and one meaning for each name](manual-and-names.md) | 0.3 | current |
| [A manual of 46,000 words, and a generated index](short-manual.md) | 0.7 | current |

## e2e

| Entry | Release | Status |
|---|---|---|
| [Tests that changed with the short manual](changed-tests-0.7-manual.md) | 0.7 | current |
| [What real processes showed of S3, the roster and status](hosting-on-real-processes.md) | 0.2 | current |
| [Two tests of the page that timed out once](page-two-timeouts.md) | 0.7 | current |

## era

| Entry | Release | Status |
|---|---|---|
| [A bucket that outlives its owner](groups.md) | 0.7 | current |
| [Building the eras](key-eras.md) | 0.3 | current |
| [A stolen device keeps the member's key](member-key-theft.md) | 0.2 | current |

## host

| Entry | Release | Status |
|---|---|---|
| [What a host costs its donor](host-footprint.md) | 0.2 | current |

## index

| Entry | Release | Status |
|---|---|---|
| [The first morning](first-morning.md) | 0.7 | open |
| [One bucket with 300 writes a second](hot-bucket-writes.md) | 0.7 | open |
| [What rules and refusals can still do against an altered program](liars-last-pass.md) | 0.7 | open |
| [When a refusal is certain, and a revocation that needs no disk](access-refusals.md) | 0.2 | current |
| [A change of seats under a stream of writes](change-under-writes.md) | 0.7 | current |
| [Tests that changed with 0.5, and a second reader's verdict](changed-tests-0.5.md) | 0.5 | current |
| [Tests that changed with the driver of a change of seats](changed-tests-0.7-driver.md) | 0.7 | current |
| [Tests that changed with rows and logs](changed-tests-0.7-index.md) | 0.7 | current |
| [Tests that changed with endorsements](changed-tests-0.7-liars.md) | 0.7 | current |
| [Tests that were changed with readers' proofs and removed laptops](changed-tests-0.7-losses.md) | 0.7 | current |
| [Tests that changed with the rules against one lying seat](changed-tests-0.7-quorum.md) | 0.7 | current |
| [Tests that changed with the last losses of the index](changed-tests-0.7-seats.md) | 0.7 | current |
| [Tests that changed with the fixes, and a second reader's verdict](changed-tests.md) | 0.4 | current |
| [The last outside check of 0.7](check-0.7-final.md) | 0.7 | current |
| [Why records still carry the member's signature](dating-records.md) | 0.3 | current |
| [Even epochs](even-epochs.md) | 0.7 | current |
| [0.7 with 800 laptops](full-size-0.7.md) | 0.7 | current |
| [Index writes in batches](index-batches.md) | 0.5 | current |
| [A bench of laptops that stay awake, and up to 19 seats](index-bench.md) | 0.5 | current |
| [A partition that never ended its epoch](index-bound-seats.md) | 0.4 | current |
| [Rows, logs, even epochs and the summons, checked by a second party](index-checked.md) | 0.7 | current |
| [Slow commits on spinning disks](index-cold-start.md) | 0.5 | current |
| [Garbage is what every seat has no use for](index-collection.md) | 0.1 | current |
| [The ranking judges a chain, and no host gives a record up](index-collusion.md) | 0.2 | current |
| [Compare-and-swap on one name](index-compare-and-swap.md) | 0.5 | current |
| [Each epoch begins from one exact state](index-exact-start.md) | 0.5 | current |
| [A commit costs what it changes, and the file shrinks](index-free-pages.md) | 0.5 | current |
| [Seats keep what loses, and vouch for when it was written](index-history.md) | 0.5 | current |
| [A hot bucket at its full rate](index-hot-bucket.md) | 0.5 | current |
| [Mornings that never ended, and a window for a host's own work](index-mornings.md) | 0.4 | current |
| [Parking at night, against late risers declining seats](index-nights.md) | 0.3 | current |
| [Why leaps were deleted](index-no-leaps.md) | 0.7 | current |
| [Seat changes that fed an overload](index-overload.md) | 0.4 | current |
| [Records reach the next seats before those seats are proposed](index-seat-change.md) | 0.1 | current |
| [The simulator is checked by breaking the index](index-simulator.md) | 0.1 | current |
| [Why a hot bucket stopped](index-spinning-disks.md) | 0.5 | current |
| [The jobs of a host's seats, split apart](index-split-of-moves.md) | 0.5 | current |
| [bbolt, with readers held back until the fsync](index-store.md) | 0.1 | current |
| [A night that did not park, and reads that failed on slow disks](index-two-false-trails.md) | 0.4 | current |
| [A second party on the last fixes of 0.7](last-fixes-checked.md) | 0.7 | current |
| [Fuzzing the rebuilt formats, and a second reading of the plainer code](last-search-0.7.md) | 0.7 | current |
| [Leads about seats that led to no change](leads-of-seats.md) | 0.4 | current |
| [What a review of 0.5 suspected, and two nodes that may have died](leads-of-the-design-review.md) | 0.6 | current |
| [0.7 against 0.6](old-against-new-0.7.md) | 0.7 | current |
| [A second party's check of old disks, recovered devices and endorsements](old-disks-and-liars-checked.md) | 0.7 | current |
| [One altered seat changes no answer](one-liar.md) | 0.7 | current |
| [An overloaded bucket sheds load](overloaded-bucket.md) | 0.7 | current |
| [The index under evening-peak](peak-index.md) | 0.1 | current |
| [Refusals that outlasted a fault](peak-recovery.md) | 0.2 | current |
| [Deleting rescue, and what it left on disks](rescue-deleted.md) | 0.5 | current |
| [A laptop that retires leaves its records with the seats](retiring-with-found-records.md) | 0.5 | current |
| [Rows in the file, and bodies in logs](rows-and-logs.md) | 0.7 | current |
| [A second look at the changes after 0.1](second-look.md) | 0.2 | current |
| [A second review: eras, the index, the roster and the tests](second-review.md) | 0.3 | current |
| [Security review](security-review.md) | 0.1 | current |
| [Successors: a second index beside a stuck one](successors.md) | 0.5 | current |
| [A summons has the devices speak first](summons.md) | 0.7 | current |
| [Five suspicions of the second parties, played](suspected-losses.md) | 0.7 | current |
| [Versions live behind a head, and seats guard only locks](versions-and-locks.md) | 0.5 | current |
| [How many seats a read asks](versions-ask-every-seat.md) | 0.3 | current |
| [Deleting a bucket atomically](versions-bucket-deletion.md) | 0.3 | current |
| [A failed write must not replace a later one](versions-reservations.md) | 0.3 | current |
| [Sharing with everyone, and tombstones that expire](versions-sharing-and-tombstones.md) | 0.3 | current |
| [Tests that changed with leaps and restores](changed-tests-0.7-disks.md) | 0.7 | replaced by [waiting for the absent seat](index-no-leaps.md) |
| [Checking a copied record as a write is checked](checking-copies.md) | 0.6 | replaced by [endorsements](one-liar.md) |
| [Earlier figures of the index and of hosting](index-earlier-figures.md) | 0.3 | replaced by [today's figures](../docs/figures) |
| [Five moving seats, against three and against a fixed two of three](index-how-many-seats.md) | 0.1 | replaced by [even epochs](even-epochs.md) |
| [The keeper's word, in place of wills](index-keepers-word.md) | 0.5 | replaced by [waiting for the absent seat](index-no-leaps.md) |
| [A second look at leaps](index-leaps-review.md) | 0.7 | replaced by [waiting for the absent seat](index-no-leaps.md) |
| [Leaps, in place of the keeper's word](index-leaps.md) | 0.7 | replaced by [waiting for the absent seat](index-no-leaps.md) |
| [Listings compare digests, and follow no log](index-listing-by-digest.md) | 0.1 | replaced by [snapshots](listings-snapshots.md) |
| [Seven seats, bursts of lids, and empty partitions](index-seven-seats.md) | 0.3 | replaced by [even epochs](even-epochs.md) |
| [Standbys are chosen by rank, awake or not](index-standbys.md) | 0.1 | replaced by [a fixed set of laptops that stay awake](index-bench.md) |
| [A lead about rescues that was about generations](leads-of-rescues.md) | 0.4 | replaced by [successors](rescue-deleted.md) |

## journal

| Entry | Release | Status |
|---|---|---|
| [A manual of 46,000 words, and a generated index](short-manual.md) | 0.7 | current |

## lab

| Entry | Release | Status |
|---|---|---|
| [The baseline](baseline.md) | 0.1 | current |
| [Changed tests of the gate](changed-tests-0.7-gate.md) | 0.7 | current |
| [Tests that changed when the code was made plainer](changed-tests-0.7-plain.md) | 0.7 | current |
| [Repeats of the tests that failed by chance](ci-repeats.md) | 0.4 | current |
| [0.7 with 800 laptops](full-size-0.7.md) | 0.7 | current |
| [Packets between machines wait until they are due](lab-batches.md) | 0.4 | current |
| [How the lab moves packets](lab-emulator.md) | 0.1 | current |
| [Shortening histories before porcupine sees them](lab-history-reduction.md) | 0.1 | current |
| [A lab that does not flatter the store](lab-honest-store.md) | 0.3 | current |
| [A load generator that checks every byte on half a core](lab-load-generator.md) | 0.1 | current |
| [Scaling the film and the big home](lab-scaling.md) | 0.1 | current |
| [The lab at the true size](lab-true-size.md) | 0.7 | current |
| [How the lab plays the whole night](lab-whole-night.md) | 0.5 | current |
| [The whole night at full size](night-full-size.md) | 0.5 | current |
| [0.7 against 0.6](old-against-new-0.7.md) | 0.7 | current |
| [The full size, step by step](peak-full-size.md) | 0.1 | current |
| [A seed gives one history](seeded-runtime.md) | 0.7 | current |
| [A soak that can tell live data from garbage](soak-level-live-set.md) | 0.4 | current |
| [Where the time goes at full size](where-the-time-goes.md) | 0.7 | current |
| [Wider random searches, on the fixes](wider-searches.md) | 0.4 | current |
| [What the fixes of 0.6 cost](cost-of-0.6.md) | 0.6 | replaced by [today's figures](../docs/figures) |
| [Figures of versions 0.1 and 0.2](earlier-figures.md) | 0.3 | replaced by [today's figures](../docs/figures) |
| [What the fixes cost on the data path](fixes-cost.md) | 0.4 | replaced by [today's figures](../docs/figures) |
| [The whole night on release 0.4](lab-night-baselines.md) | 0.5 | replaced by [today's figures](../docs/figures) |
| [0.5 against 0.4](old-against-new-0.5.md) | 0.5 | replaced by [today's figures](../docs/figures) |
| [Old against new at full size, in strict turns, up to capacity](old-against-new-capacity.md) | 0.4 | replaced by [today's figures](../docs/figures) |
| [Old against new at full size, and the bottleneck step by step](old-against-new-full-size.md) | 0.3 | replaced by [today's figures](../docs/figures) |
| [Old against new, on one machine](old-against-new-one-machine.md) | 0.3 | replaced by [today's figures](../docs/figures) |
| [The full size, as the manual of 0.4 gave it](peak-earlier-figures.md) | 0.5 | replaced by [today's figures](../docs/figures) |
| [A quick set of tests](quick-tests.md) | 0.5 | replaced by [measured times and seeded tests](seeded-runtime.md) |

## level

| Entry | Release | Status |
|---|---|---|
| [Levels: neighbouring releases work together](levels.md) | 0.5 | current |
| [Refusing programs that the level has passed](refusing-old-programs.md) | 0.7 | current |

## lid

| Entry | Release | Status |
|---|---|---|
| [Handing everything over before a lid closes](hosting-hand-over.md) | 0.2 | current |
| [What real systemd, Wine and Arm found](hosting-real-systems.md) | 0.2 | current |
| [Keeping laptops awake, and NetworkManager](hosting-staying-awake.md) | 0.3 | current |

## mesh

| Entry | Release | Status |
|---|---|---|
| [A second party tries groups on real processes](groups-on-real-processes.md) | 0.7 | current |
| [Less traffic at rest, and three faults of the trees](mesh-at-rest.md) | 0.3 | current |
| [The frame fuzzer's pairs that stayed cut off](mesh-cut-off-pairs.md) | 0.4 | current |
| [Small calls go through holes and doors, not over the trees](mesh-doors.md) | 0.1 | current |
| [What a host keeps of 4,000 gateways, and timers that woke it for nothing](mesh-dormant-peers.md) | 0.4 | current |
| [Every member online: what a rare request costs](mesh-every-member.md) | 0.5 | current |
| [A first call in one round trip](mesh-first-calls.md) | 0.3 | current |
| [Hard NATs: sprayed holes, hatches, and news of a new address](mesh-hard-nats.md) | 0.2 | current |
| [A host that acknowledges packets and drops them](mesh-hostile-member.md) | 0.1 | current |
| [Coordinates that name nodes, and how many trees](mesh-labels.md) | 0.1 | current |
| [Many idle gateways: late first bytes, and a host's peak memory](mesh-many-gateways.md) | 0.2 | current |
| [Telling what a NAT does, with no server](mesh-nat-kinds.md) | 0.1 | current |
| [Networks that block UDP](mesh-over-tcp.md) | 0.7 | current |
| [Port mapping against a real router, and IPv6 in the lab](mesh-port-mapping.md) | 0.2 | current |
| [256 ports for a symmetric home](mesh-ports.md) | 0.3 | current |
| [A relay paces what it passes on, and then needs few sprayed holes](mesh-relay-queue.md) | 0.3 | current |
| [A new device that reaches a laptop only after 30 s](mesh-slow-newcomer.md) | 0.7 | current |
| [Where a node's CPU goes](mesh-wake-ups.md) | 0.3 | current |
| [Bottlenecks in the mesh](peak-mesh.md) | 0.1 | current |
| [The mesh's and the transport's figures at version 0.2](mesh-earlier-figures.md) | 0.3 | replaced by [today's figures](../docs/figures) |

## node

| Entry | Release | Status |
|---|---|---|
| [A second party tries groups on real processes](groups-on-real-processes.md) | 0.7 | current |

## object

| Entry | Release | Status |
|---|---|---|
| [When a refusal is certain, and a revocation that needs no disk](access-refusals.md) | 0.2 | current |
| [Tests that changed with 0.5, and a second reader's verdict](changed-tests-0.5.md) | 0.5 | current |
| [Tests that were changed with gates, copies and recovered devices](changed-tests-0.7-edges.md) | 0.7 | current |
| [Tests that changed with panels, bindings and plain ports in 0.7](changed-tests-0.7-trust.md) | 0.7 | current |
| [Tests that changed with the one commit](changed-tests-0.7-writes.md) | 0.7 | current |
| [Tests that changed with the fixes, and a second reader's verdict](changed-tests.md) | 0.4 | current |
| [Copies that move no bytes](copies-without-bytes.md) | 0.5 | current |
| [A date that two versions share, and a Complete that is repeated](dates-and-repeats.md) | 0.5 | current |
| [Seats keep what loses, and vouch for when it was written](index-history.md) | 0.5 | current |
| [What a review of 0.5 suspected, and two nodes that may have died](leads-of-the-design-review.md) | 0.6 | current |
| [A read costs one index call, even on a cold gateway](object-one-call-per-read.md) | 0.1 | current |
| [Changing grants from two devices](object-policy-ballots.md) | 0.2 | current |
| [The last round trips of a small GET and PUT](objects-small-latency.md) | 0.3 | current |
| [A second party's check of the one commit](one-commit-checked.md) | 0.7 | current |
| [One commit, and one outcome for each write](one-commit.md) | 0.7 | current |
| [One way in for a request](one-way-in.md) | 0.5 | current |
| [Guests of an owner who goes](owners-who-go.md) | 0.7 | current |
| [Trying to make a restore lose data](restore-tried.md) | 0.5 | current |
| [Found records, and restoring under the same names](restore.md) | 0.5 | current |
| [Retries that the search cannot reach](retries.md) | 0.5 | current |
| [Lifecycle rules with no server and no trusted clock](s3-lifecycle.md) | 0.5 | current |
| [A second look at the changes after 0.1](second-look.md) | 0.2 | current |
| [A second review: eras, the index, the roster and the tests](second-review.md) | 0.3 | current |
| [Security review](security-review.md) | 0.1 | current |
| [Signed chunks, and copies under faults](signed-chunks.md) | 0.5 | current |
| [Trying to break bindings, vouched keys, plain ports and their proofs](trust-and-edges-checked.md) | 0.7 | current |
| [Undo, tried by a model tester who had not written it](undo-tested.md) | 0.5 | current |
| [Versions live behind a head, and seats guard only locks](versions-and-locks.md) | 0.5 | current |
| [Deleting a bucket atomically](versions-bucket-deletion.md) | 0.3 | current |
| [Sharing with everyone, and tombstones that expire](versions-sharing-and-tombstones.md) | 0.3 | current |
| [Versions, locks and rules under faults](versions-under-faults.md) | 0.5 | current |

## packaging

| Entry | Release | Status |
|---|---|---|
| [Members' computers: packages, and a new computer's backups](packages.md) | 0.7 | current |
| [A USB stick for donated laptops](stick.md) | 0.7 | current |

## page

| Entry | Release | Status |
|---|---|---|
| [A second party tries the albums](albums-second-party.md) | 0.7 | current |
| [Tests that changed with the timeline, in 0.7](changed-tests-0.7-albums.md) | 0.7 | current |
| [Tests that changed with the page and with guests, in 0.7](changed-tests-0.7-page.md) | 0.7 | current |
| [A page for members](members-page.md) | 0.5 | current |
| [Small files go in bundles](page-bundles.md) | 0.7 | current |
| [A second party tries the page, renamings and owners who go](page-second-party.md) | 0.7 | current |
| [Tiles in the photo's own bucket, and a timeline from listings](page-tiles.md) | 0.7 | current |
| [Two tests of the page that timed out once](page-two-timeouts.md) | 0.7 | current |
| [From an invitation to a restored file](page-walk.md) | 0.5 | current |

## phrase

| Entry | Release | Status |
|---|---|---|
| [Three sheets for one phrase](paper-sheets.md) | 0.7 | current |

## placement

| Entry | Release | Status |
|---|---|---|
| [Tests that changed with places and repair by risk](changed-tests-0.7-upkeep.md) | 0.7 | current |
| [One copy on a laptop that stays awake](placement-by-habit.md) | 0.5 | current |
| [Places, and repair by risk](repair-by-risk.md) | 0.7 | current |

## presence

| Entry | Release | Status |
|---|---|---|
| [Hosts learn of a closed lid by gossip, not by heartbeats](presence-gossip.md) | 0.1 | current |

## quota

| Entry | Release | Status |
|---|---|---|
| [Quota as a pure function, and a bound on kept objects](quota-kept.md) | 0.5 | current |
| [Bounding records and copies](quota-records-and-copies.md) | 0.1 | current |
| [New blocks passed off as repair, and one quota over two kinds of host](quota-reserve-and-total.md) | 0.4 | current |
| [Room for repair, and a way out of a full quota](quota-room-and-way-out.md) | 0.3 | current |

## repair

| Entry | Release | Status |
|---|---|---|
| [Stripes, places and waits, checked by a second party](blocks-checked-0.7.md) | 0.7 | current |
| [Tests that changed with the fixes of blocks in 0.7](changed-tests-0.7-blocks.md) | 0.7 | current |
| [Tests that were changed with readers' proofs and removed laptops](changed-tests-0.7-losses.md) | 0.7 | current |
| [Tests that changed when the code was made plainer](changed-tests-0.7-plain.md) | 0.7 | current |
| [Tests that changed with places and repair by risk](changed-tests-0.7-upkeep.md) | 0.7 | current |
| [Fuzzing the rebuilt formats, and a second reading of the plainer code](last-search-0.7.md) | 0.7 | current |
| [Members' lines, through brokers](lending.md) | 0.5 | current |
| [An attempt at repair's open bugs](repair-attempt.md) | 0.6 | current |
| [A wiped disk did not notice its loss](repair-blank-disks.md) | 0.1 | current |
| [Places, and repair by risk](repair-by-risk.md) | 0.7 | current |
| [One replicator](repair-one-queue.md) | 0.5 | current |
| [Which survivor sends a lost block](repair-senders.md) | 0.1 | current |
| [Who answers for a third copy](repair-third-copy-duty.md) | 0.3 | current |
| [Witnesses decide who is gone, and 48 hours is the wait](repair-verdicts.md) | 0.1 | current |
| [A second look at hashes, audits and the one checker](second-look-at-blocks.md) | 0.7 | current |
| [Spare copies that follow reads, and only reads](spares-following-reads.md) | 0.3 | current |
| [A backup on two volumes](spares-own-volumes.md) | 0.3 | current |
| [Who decides which blocks get spare copies](spares-ration.md) | 0.3 | current |
| [Stripes: a job on one group, with rows that hosts make](stripes.md) | 0.7 | current |
| [Five suspicions of the second parties, played](suspected-losses.md) | 0.7 | current |
| [Parity that hosts make](parity-by-hosts.md) | 0.5 | replaced by [stripes](stripes.md) |
| [Sleeping copies in the evening](parity-for-previews.md) | 0.5 | replaced by [stripes](stripes.md) |
| [Repair that a household can afford](repair-affordable.md) | 0.5 | replaced by [repair by risk](repair-by-risk.md) |
| [Repair: the first figures in full](repair-first-figures.md) | 0.3 | replaced by [today's figures](../docs/figures) |
| [Parity against spare copies](spares-parity.md) | 0.3 | replaced by [stripes](stripes.md) |

## roster

| Entry | Release | Status |
|---|---|---|
| [What rules and refusals can still do against an altered program](liars-last-pass.md) | 0.7 | open |
| [Tests that were changed with the rules on releases and the roster](changed-tests-0.7-releases.md) | 0.7 | current |
| [A bucket that outlives its owner](groups.md) | 0.7 | current |
| [A second party on the last fixes of 0.7](last-fixes-checked.md) | 0.7 | current |
| [Fuzzing the rebuilt formats, and a second reading of the plainer code](last-search-0.7.md) | 0.7 | current |
| [Mandates and deputies](mandates-and-deputies.md) | 0.7 | current |
| [What members can make the roster carry](roster-bounds.md) | 0.2 | current |
| [Five years of roster in a laptop's memory](roster-five-years.md) | 0.3 | current |
| [Rules that hold with no clock and no order](roster-fold.md) | 0.1 | current |
| [Gossip by digests](roster-gossip.md) | 0.1 | current |
| [Why adding a device takes the phrase](roster-phrase.md) | 0.1 | current |
| [What a second pass over the roster found](roster-second-pass.md) | 0.3 | current |
| [Trying to break panels, adoptions and the replay of 0.6](roster-third-pass.md) | 0.7 | current |
| [Laptops settle, and colluders gain nothing by waiting](roster-weekly-settlements.md) | 0.3 | current |
| [A second party tries groups, gates and the way up from 0.6](trust-second-party.md) | 0.7 | current |

## rpc

| Entry | Release | Status |
|---|---|---|
| [Whose line it is, and how fast](home-line-shares.md) | 0.3 | current |
| [Fuzzing the rebuilt formats, and a second reading of the plainer code](last-search-0.7.md) | 0.7 | current |
| [Bottlenecks in the transport at evening peak](peak-rpc.md) | 0.1 | current |
| [Large transfers that crawled, stuck or used one uplink, and cold reads that waited](transport-large-transfers.md) | 0.2 | current |
| [Where the pacer gets its delay from](transport-pacer.md) | 0.1 | current |
| [QUIC, or trains on the mesh's own sessions](transport-quic.md) | 0.1 | current |
| [Throttling repair: a fixed rate, or following delay](transport-repair-throttle.md) | 0.1 | current |
| [One protocol number, and silence between numbers](protocol-number.md) | 0.3 | replaced by [levels](levels.md) |

## s3

| Entry | Release | Status |
|---|---|---|
| [One way in for a request](one-way-in.md) | 0.5 | current |
| [Proxies, links and unattended laptops](ordinary-set-ups.md) | 0.5 | current |
| [Applications that work on other S3 servers](s3-applications.md) | 0.3 | current |
| [What the first use of the whole system found](s3-first-use.md) | 0.1 | current |
| [The S3 front end: what is written by hand, and what is refused](s3-own-handler.md) | 0.1 | current |
| [Shedding: holders say that they are overloaded, gateways refuse, and a retry waits for a lull](s3-shedding.md) | 0.2 | current |
| [Forms, options, and what fails in ceph/s3-tests](s3-suite.md) | 0.5 | current |

## status

| Entry | Release | Status |
|---|---|---|
| [Tests that changed when the code was made plainer](changed-tests-0.7-plain.md) | 0.7 | current |
| [The last outside check of 0.7](check-0.7-final.md) | 0.7 | current |
| [Telling members what needs them, and what space they have](space-and-notices.md) | 0.5 | current |
| [Status: ask the holders, and only when someone looks](status-ask-on-demand.md) | 0.1 | current |

## stick

| Entry | Release | Status |
|---|---|---|
| [A USB stick for donated laptops](stick.md) | 0.7 | current |

## upgrade

| Entry | Release | Status |
|---|---|---|
| [Proving that a release's data still opens](upgrade-test.md) | 0.2 | current |
| [Upgrades by vote](upgrades-by-vote.md) | 0.5 | current |
| [Upgrades from every release, and their unsigned objects](upgrades-from-every-release.md) | 0.5 | current |
| [Trying to break upgrades by vote](upgrades-tested.md) | 0.5 | current |
