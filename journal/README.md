# Journal

Why Keyroute is as it is: one file for each decision, with the problem, the options, their numbers and what failed. An entry
describes the code of its day. [docs/](../docs) describes today's, and [docs/figures/](../docs/figures) has the current figures.

Some words have changed since: see the [glossary](../docs/contributors/README.md#glossary). Earlier entries say *seal* for freeze, *courier* for carrier,
*witness* for monitor, and *keeper* for lender.

A design that lost is not in the product. Where one was built, its entry names the commit that holds it. "The starting design" is
the plan from which the work began, which is not in the repository. Start with [the baseline](baseline.md).

## The whole system

- [The baseline](baseline.md)
- [Levels: neighbouring releases work together](levels.md)
- [Upgrades by vote](upgrades-by-vote.md)
- [Trying to break upgrades by vote](upgrades-tested.md)
- [Refusing programs that the level has passed](refusing-old-programs.md)
- [Trying to break panels, adoptions and the replay of 0.6](roster-third-pass.md)
- [Tests that were changed with the rules on releases and the roster](changed-tests-0.7-releases.md), [with panels, bindings and plain ports](changed-tests-0.7-trust.md), and [with gates, copies and recovered devices](changed-tests-0.7-edges.md)
- [Changed tests of the gate, and a failure that did not repeat](changed-tests-0.7-gate.md)
- [Upgrades from every release, and their unsigned objects](upgrades-from-every-release.md)
- [A quick set of tests](quick-tests.md)
- [A seed gives one history](seeded-runtime.md)
- [One clock](one-clock.md)
- [One way in for a request](one-way-in.md)
- [One commit, and one outcome for each write](one-commit.md), [the tests that changed with it](changed-tests-0.7-writes.md), and [a second party's check](one-commit-checked.md)
- [One API for a member's actions](one-api.md)
- [A page for members](members-page.md)
- [Tiles in the photo's own bucket, and a timeline from listings](page-tiles.md)
- [Small files go in bundles](page-bundles.md)
- [A second party tries the albums](albums-second-party.md)
- [Three sheets for one phrase](paper-sheets.md)
- [Tests that changed with the timeline](changed-tests-0.7-albums.md)
- [A bucket that outlives its owner](groups.md), and [a second party tries groups, gates and the way up from 0.6](trust-second-party.md)
- [Places, and repair by risk](repair-by-risk.md), and [the tests that changed with it](changed-tests-0.7-upkeep.md)
- [Stripes, places and waits, checked by a second party](blocks-checked-0.7.md)
- [A backup that runs itself](scheduled-backup.md)
- [A restore goes by contents, and hands files over in batches](restore-in-batches.md), and [the tests that changed with it](changed-tests-0.7-backups.md)
- [Trying to break restores in batches, pins and stored choices](backups-tested.md)
- [From an invitation to a restored file](page-walk.md)
- [A restored home folder must not replace the node](restored-home-folder.md)
- [Settings that run in somebody else's shell](printed-settings.md)
- [A date that two versions share, and a Complete that is repeated](dates-and-repeats.md)
- [A flaky test that was right: the keeper's offer was dropped](bug-wish-dropped.md)
- [The full size, step by step](peak-full-size.md)
- [The data path at evening peak, one bottleneck at a time](peak-block.md)
- [The index under evening-peak](peak-index.md)
- [Bottlenecks in the mesh](peak-mesh.md)
- [Bottlenecks in the transport at evening peak](peak-rpc.md)
- [Shedding: holders say that they are overloaded, gateways refuse, and a retry is served](s3-shedding.md)
- [Refusals that outlasted a fault](peak-recovery.md)
- [What a host costs its donor](host-footprint.md)
- [Security review](security-review.md)
- [The witness: an independent check of the promises](witness.md)
- [Figures of versions 0.1 and 0.2](earlier-figures.md)
- [One protocol number, and silence between numbers](protocol-number.md)
- [Half the manual, and one meaning for each name](manual-and-names.md)
- [Old against new, on one machine](old-against-new-one-machine.md)
- [The witness meets bucket races, sick disks, nights and upgrades](witness-second-round.md)
- [The witness fills quotas and disks, removes laptops, and measures its machines](witness-third-round.md)
- [The witness on the fixes of 0.4](witness-fourth-round.md)
- [The witness: figures](witness-figures.md)
- [One outside checker: where the witness went](one-checker.md)
- [The outside check of 0.7](outside-check-of-0.7.md)
- [Tests that changed with the one checker](changed-tests-0.7-checker.md)
- [Wider random searches, on the fixes](wider-searches.md)
- [The last check of the promises](promises-checked-last.md)
- [The outside check, on the index without rescue](outside-check-of-0.5.md)
- [The outside check, on the bench, conditions, habits and parity](outside-check-of-the-bench.md)
- [The outside check, on shared rounds and the journal of blocks](outside-check-of-shared-rounds.md)
- [The last outside check of 0.5](last-check-of-0.5.md)
- [The scenes and scripts, on 0.6](scenes-of-0.6.md)
- [The last outside check of 0.6](last-check-of-0.6.md)
- [What the fixes of 0.6 cost](cost-of-0.6.md)
- [Old against new at full size, and the bottleneck step by step](old-against-new-full-size.md)
- [Old against new at full size, in strict turns, up to capacity](old-against-new-capacity.md)

## Mesh

- [Small calls go through holes and doors, not over the trees](mesh-doors.md)
- [Networks that block UDP](mesh-over-tcp.md)
- [Hard NATs: sprayed holes, hatches, and news of a new address](mesh-hard-nats.md)
- [Many idle gateways: late first bytes, and a host's peak memory](mesh-many-gateways.md)
- [A host that acknowledges packets and drops them](mesh-hostile-member.md)
- [Coordinates that name nodes, and how many trees](mesh-labels.md)
- [Telling what a NAT does, with no server](mesh-nat-kinds.md)
- [Port mapping against a real router, and IPv6 in the lab](mesh-port-mapping.md)
- [Less traffic at rest, and three faults of the trees](mesh-at-rest.md)
- [A first call in one round trip](mesh-first-calls.md)
- [Every member online: what a rare request costs](mesh-every-member.md)
- [A relay paces what it passes on, and then needs few sprayed holes](mesh-relay-queue.md)
- [256 ports for a symmetric home](mesh-ports.md)
- [Where a node's CPU goes](mesh-wake-ups.md)
- [What a host keeps of 4,000 gateways, and timers that woke it for nothing](mesh-dormant-peers.md)
- [The mesh's and the transport's figures at version 0.2](mesh-earlier-figures.md)
- [The frame fuzzer's pairs that stayed cut off](mesh-cut-off-pairs.md)

## Transport

- [Where the pacer gets its delay from](transport-pacer.md)
- [Large transfers that crawled, stuck or used one uplink, and cold reads that waited](transport-large-transfers.md)
- [QUIC, or trains on the mesh's own sessions](transport-quic.md)
- [Throttling repair: a fixed rate, or following delay](transport-repair-throttle.md)
- [Whose line it is, and how fast](home-line-shares.md)

## Index

- [Garbage is what every seat has no use for](index-collection.md)
- [Seats keep what loses, and vouch for when it was written](index-history.md)
- [Undo, tried by a tester who had not written it](undo-tested.md)
- [Versions live behind a head, and seats guard only locks](versions-and-locks.md)
- [The ranking judges a chain, and no host gives a record up](index-collusion.md)
- [Five moving seats, against three and against a fixed two of three](index-how-many-seats.md)
- [Listings compare digests, and follow no log](index-listing-by-digest.md)
- [Rows in the file, and bodies in logs](rows-and-logs.md)
- [Rows, logs, even epochs and the summons, checked by a second party](index-checked.md)
- [An overloaded bucket sheds load](overloaded-bucket.md)
- [Records reach the next seats before those seats are proposed](index-seat-change.md)
- [The simulator is checked by breaking the index](index-simulator.md)
- [Standbys are chosen by rank, awake or not](index-standbys.md)
- [bbolt, with readers held back until the fsync](index-store.md)
- [A commit costs what it changes, and the file shrinks](index-free-pages.md)
- [Why a hot bucket stopped](index-spinning-disks.md)
- [A hot bucket at its full rate](index-hot-bucket.md), and [with 300 writes a second](hot-bucket-writes.md)
- [A change of seats under a stream of writes](change-under-writes.md), and [the tests that changed with its driver](changed-tests-0.7-driver.md)
- [The first morning](first-morning.md)
- [Parking at night, against late risers declining seats](index-nights.md)
- [Seat changes that fed an overload](index-overload.md)
- [Mornings that never ended, and a window for a host's own work](index-mornings.md)
- [A night that did not park, and reads that failed on slow disks](index-two-false-trails.md)
- [Leads about seats that led to no change](leads-of-seats.md)
- [Deleting rescue, and what it left on disks](rescue-deleted.md)
- [Successors: a second index beside a stuck one](successors.md)
- [Found records, and restoring under the same names](restore.md)
- [Trying to make a restore lose data](restore-tried.md)
- [A laptop that retires leaves its records with the seats](retiring-with-found-records.md)
- [A lead about rescues that led to no change](leads-of-rescues.md)
- [Seven seats, bursts of lids, and empty partitions](index-seven-seats.md)
- [Earlier figures of the index and of hosting](index-earlier-figures.md)
- [Hosts learn of a closed lid by gossip, not by heartbeats](presence-gossip.md)
- [How many seats a read asks](versions-ask-every-seat.md)
- [Deleting a bucket atomically](versions-bucket-deletion.md)
- [A failed write must not replace a later one](versions-reservations.md)
- [Sharing with everyone, and tombstones that expire](versions-sharing-and-tombstones.md)
- [The jobs of a host's seats, split apart](index-split-of-moves.md)
- [Each epoch begins from one exact state](index-exact-start.md)
- [A bench of laptops that stay awake, and up to 19 seats](index-bench.md)
- [The whole night at full size](night-full-size.md)
- [The full size, as the manual of 0.4 gave it](peak-earlier-figures.md)
- [Slow commits on spinning disks](index-cold-start.md)
- [0.5 against 0.4](old-against-new-0.5.md)
- [Compare-and-swap on one name](index-compare-and-swap.md)
- [Retries that the search cannot reach](retries.md)
- [Copies that move no bytes](copies-without-bytes.md)
- [Signed chunks, and copies under faults](signed-chunks.md)
- [Index writes in batches](index-batches.md)
- [The keeper's word, in place of wills](index-keepers-word.md)
- [Leaps, in place of the keeper's word](index-leaps.md), and [the tests that changed with them](changed-tests-0.7-disks.md)
- [A second look at leaps](index-leaps-review.md)
- [Why leaps were deleted](index-no-leaps.md), and [a second party's check of that, of recovered devices and of endorsements](old-disks-and-liars-checked.md)
- [A partition that never ended its epoch](index-bound-seats.md)

## Volumes and repair

- [Bounding records and copies](quota-records-and-copies.md)
- [Which survivor sends a lost block](repair-senders.md)
- [A blank disk that did not know what it had lost](repair-blank-disks.md)
- [Witnesses decide who is gone, and 48 hours is the wait](repair-verdicts.md)
- [How a host keeps blocks](volumes-store.md)
- [One seek for a small block](volumes-journal.md)
- [One volume for an object, or a volume for each block](volumes-striping.md)
- [A large object on several volumes](volumes-spread.md)
- [The last trials for large reads and whole jobs](jobs-last-trials.md)
- [Upload once, or three times](volumes-upload-once.md)
- [Room for repair, and a way out of a full quota](quota-room-and-way-out.md)
- [New blocks passed off as repair, and one quota over two kinds of host](quota-reserve-and-total.md)
- [Quota as a pure function, and a bound on kept objects](quota-kept.md)
- [Room for the index on the real disk](volumes-real-disk.md)
- [Each upload has a key of its own](volumes-upload-keys.md)
- [Readers keep what they read, and hosts refer others to them](reader-keepers.md)
- [What each mechanism of the reader is worth](reader-mechanisms.md)
- [Pull first, and let the source decline](reader-pull-first.md)
- [Refusing at night: quickly, before the first byte, and not for deleted data](night-refusals.md)
- [One copy on a laptop that stays awake](placement-by-habit.md)
- [A backup on two volumes](spares-own-volumes.md)
- [Parity against spare copies](spares-parity.md)
- [Parity that hosts make](parity-by-hosts.md)
- [Sleeping copies in the evening](parity-for-previews.md)
- [Stripes: a job on one group, with rows that hosts make](stripes.md), and [the tests that changed with them](changed-tests-0.7-jobs.md)
- [One replicator](repair-one-queue.md)
- [Repair that a household can afford](repair-affordable.md)
- [An attempt at repair's open bugs](repair-attempt.md)
- [Who decides which blocks get spare copies](spares-ration.md)
- [Spare copies that follow reads, and only reads](spares-following-reads.md)
- [Members' lines, through brokers](lending.md)
- [Who answers for a third copy](repair-third-copy-duty.md)
- [Repair: the first figures in full](repair-first-figures.md)
- [Fewer calls under load](reader-fewer-calls.md)
- [Near capacity: doors, lenders, and the laptops that share a line](reader-doors-and-homes.md)
- [Sick disks](volumes-sick-disks.md)
- [What a sick disk made requests wait for](volumes-sick-disk-waits.md)
- [A small PUT](volumes-small-put.md)
- [Small jobs and seeks](small-jobs-and-seeks.md)

## Objects and S3

- [A read costs one index call, even on a cold gateway](object-one-call-per-read.md)
- [Changing grants from two devices](object-policy-ballots.md)
- [When a refusal is certain, and a revocation that needs no disk](access-refusals.md)
- [What the first use of the whole system found](s3-first-use.md)
- [The S3 front end: what is written by hand, and what is refused](s3-own-handler.md)
- [Applications that work on other S3 servers](s3-applications.md)
- [Lifecycle rules with no server and no trusted clock](s3-lifecycle.md)
- [Versions, locks and rules under faults](versions-under-faults.md)
- [Telling members what needs them, and what space they have](space-and-notices.md)
- [Forms, options, and what fails in ceph/s3-tests](s3-suite.md)
- [A page should cost a page](listings-snapshots.md)
- [Only the owner sorts a bucket](listings-owner-only.md)
- [One way through a whole bucket](listings-one-scan.md)
- [The last round trips of a small GET and PUT](objects-small-latency.md)

## Roster and commands

- [What a first founding tripped on](commands-first-founding.md)
- [Claiming a laptop with a short code](claiming-laptops.md)
- [Members' computers: packages, and a new computer's backups](packages.md)
- [Mandates and deputies](mandates-and-deputies.md), and [the tests that changed with the fleet](changed-tests-0.7-fleet.md)
- [A USB stick for donated laptops](stick.md)
- [Rules that hold with no clock and no order](roster-fold.md)
- [What members can make the roster carry](roster-bounds.md)
- [What real systemd, Wine and Arm found](hosting-real-systems.md)
- [Handing everything over before a lid closes](hosting-hand-over.md)
- [Keeping laptops awake, and NetworkManager](hosting-staying-awake.md)
- [Proxies, links and unattended laptops](ordinary-set-ups.md)
- [What real processes showed of S3, the roster and status](hosting-on-real-processes.md)
- [Gossip by digests](roster-gossip.md)
- [A stolen device keeps the member's key](member-key-theft.md)
- [Why adding a device takes the phrase](roster-phrase.md)
- [Status: ask the holders, and only when someone looks](status-ask-on-demand.md)
- [Guests of an owner who goes](owners-who-go.md)
- [Building the eras](key-eras.md)
- [Why records still carry the member's signature](dating-records.md)
- [Checking a copied record as a write is checked](checking-copies.md)
- [One altered seat changes no answer](one-liar.md), and [even epochs](even-epochs.md), which ended what that left
- [A summons has the devices speak first](summons.md)
- [What a second pass over the roster found](roster-second-pass.md)
- [Five years of roster in a laptop's memory](roster-five-years.md)
- [Laptops settle, and colluders gain nothing by waiting](roster-weekly-settlements.md)

## The lab

- [How the lab moves packets](lab-emulator.md)
- [Shortening histories before porcupine sees them](lab-history-reduction.md)
- [A load generator that checks every byte on half a core](lab-load-generator.md)
- [Scaling the film and the big home](lab-scaling.md)
- [Proving that a release's data still opens](upgrade-test.md)
- [A second look at the changes after 0.1](second-look.md)
- [A second review: eras, the index, the roster and the tests](second-review.md)
- [What a review of 0.5 suspected, and two nodes that may have died](leads-of-the-design-review.md)
- [Tests that changed with the fixes, and a second reader's verdict](changed-tests.md)
- [Tests that changed with 0.5, and a second reader's verdict](changed-tests-0.5.md)
- [Tests that changed with late requests and restored keys](changed-tests-0.7-edges.md)
- [Trying to break bindings, vouched keys, plain ports and their proofs](trust-and-edges-checked.md)
- [Tests that changed with the fixes of blocks in 0.7](changed-tests-0.7-blocks.md)
- [A second look at hashes, audits and the one checker](second-look-at-blocks.md)
- [Tests that changed with the page and with guests, in 0.7](changed-tests-0.7-page.md)
- [A second party tries the page, renamings and owners who go](page-second-party.md)
- [Tests that changed with the rules against one lying seat](changed-tests-0.7-quorum.md), and [with endorsements](changed-tests-0.7-liars.md)
- [Tests that changed with the last losses of the index](changed-tests-0.7-seats.md)
- [Tests that changed with rows and logs](changed-tests-0.7-index.md)
- [A lab that does not flatter the store](lab-honest-store.md)
- [The lab at the true size](lab-true-size.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [A soak that can tell live data from garbage](soak-level-live-set.md)
- [Packets between machines wait until they are due](lab-batches.md)
- [How the lab plays the whole night](lab-whole-night.md)
- [The whole night on release 0.4](lab-night-baselines.md)

## Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and its test. [Known issues](../docs/known-issues.md) lists those that are open.

- [`abandoned-request`](bug-abandoned-request.md): A gateway woke, and committed what its client had given up on
- [`abandoned-uploads-hold-the-line`](bug-abandoned-uploads-hold-the-line.md): Uploads whose clients have gone hold the line
- [`abort-and-complete`](bug-abort-and-complete.md): An Abort and a Complete both succeeded
- [`add-folder-drops-ordinary-names`](bug-add-folder-drops-ordinary-names.md): "Add a folder" left out files with such names as "Why?.pdf"
- [`add-folder-leaves-files-out`](bug-add-folder-leaves-files-out.md): "Add a folder" left out links, and files whose names are not in UTF-8
- [`advised-undo-removes-later-backups`](bug-advised-undo-removes-later-backups.md): The advised undo removed all later backups
- [`after-rescue`](bug-after-rescue.md): Seats that a rescue gave up served old answers, and acknowledged writes that were then lost
- [`aio-silent-put`](bug-aio-silent-put.md): aiobotocore reported uploads as saved that were never sent
- [`album-stays-open`](bug-album-stays-open.md): A former guest's page went on showing the album
- [`awake-copies-not-asked`](bug-awake-copies-not-asked.md): A read got "every laptop is asleep" while all three copies were awake
- [`aws-mv-onto-itself`](bug-aws-mv-onto-itself.md): `aws s3 mv --recursive` onto itself deleted every file of 8 MiB or more
- [`aws-silent-copy`](bug-aws-silent-copy.md): `aws s3 cp` between buckets exited with 0, and there was no copy
- [`aws-spins`](bug-aws-spins.md): If the node stopped during an upload, the aws cli and boto3 spun for ever
- [`aws-sync-down-keeps-old-bytes`](bug-aws-sync-down-keeps-old-bytes.md): The recipe's `aws s3 sync` to a folder kept old bytes
- [`backdated-conditions`](bug-backdated-conditions.md): Dating an upload by its start made two conditions answer wrongly
- [`backup-misses-swaps`](bug-backup-misses-swaps.md): A backup can be called complete after a disk or a file was swapped
- [`backup-swallows-itself`](bug-backup-swallows-itself.md): Each backup stored all the earlier ones again
- [`backups-on-other-systems`](bug-backups-on-other-systems.md): What backups and the service assumed wrongly of other systems
- [`bad-after-trial`](bug-bad-after-trial.md): A release that failed after its trial was kept, and went on spreading
- [`batch-delete`](bug-batch-delete.md): A batch delete got 503 while it made progress, on every try
- [`batch-fails-late`](bug-batch-fails-late.md): Over HTTP/1.0, a remote batch that failed ended like one that had succeeded
- [`batch-of-one-key-hangs`](bug-batch-of-one-key-hangs.md): A batch that deleted many versions of one key hung while laptops slept
- [`beating-host`](bug-beating-host.md): A host that beat but never answered was never replaced
- [`big-copy`](bug-big-copy.md): A copy of over 5 GiB to another bucket could never be read
- [`bound-disk-gone-called-complete`](bug-bound-disk-gone-called-complete.md): A backup without a bind-mounted disk was called complete
- [`bound-seats`](bug-bound-seats.md): A partition never ended its epoch
- [`bumped-date`](bug-bumped-date.md): A sync keeps a stale file if two uploads of it began in one second
- [`busy-hosts`](bug-busy-hosts.md): Ten backups at once lost files, and were told that the homes were out of reach
- [`carrier-test`](bug-carrier-test.md): A test of parking failed about once in a hundred runs
- [`checksum-mirror-stale`](bug-checksum-mirror-stale.md): The advised `rclone sync --checksum` kept old bytes
- [`chosen-folder-in-cache-is-dropped`](bug-chosen-folder-in-cache-is-dropped.md): A chosen folder in a cache was never stored
- [`chosen-link-restores-nothing`](bug-chosen-link-restores-nothing.md): "Restored" brought only a link to the live folder
- [`clients-own-faults`](bug-clients-own-faults.md): Three clients lose data or give up, though the gateway answers rightly
- [`clock-offset`](bug-clock-offset.md): Correcting a clock shut out the device's own S3 clients
- [`clock-reset-twice-erases-backup`](bug-clock-reset-twice-erases-backup.md): A clock that was reset twice had the last backup but one erased
- [`close-before-retired`](bug-close-before-retired.md): `home close` took an unfinished retirement
- [`commands-hang`](bug-commands-hang.md): Commands waited for ever on a frozen node
- [`complete-backup-unrestorable`](bug-complete-backup-unrestorable.md): A new backup was called complete, and could not be restored
- [`complete-lands-in-new-bucket`](bug-complete-lands-in-new-bucket.md): A deleted bucket's upload was completed into the new bucket of that name
- [`complete-repeated-days-later`](bug-complete-repeated-days-later.md): A Complete that was repeated after 30 days replaced a later write
- [`completes-make-puts-fail`](bug-completes-make-puts-fail.md): Plain PUTs of a very busy key got 503 while Completes raced with them
- [`conditional-get`](bug-conditional-get.md): A conditional GET missed a write through a slow clock
- [`config-overwritten`](bug-config-overwritten.md): Set-up replaced another program's `config.json`
- [`copied-folders`](bug-copied-folders.md): Two folders that were moved to new disks stopped every bucket
- [`copies-pass-a-full-quota`](bug-copies-pass-a-full-quota.md): Copies between buckets were taken with a full quota
- [`copy-back-covers-later-write`](bug-copy-back-covers-later-write.md): `lacking --copy` put an old version over a later plain write
- [`copy-back-overwrites-new-write`](bug-copy-back-overwrites-new-write.md): A rescue's copy replaced a client's acknowledged write
- [`copy-checksum`](bug-copy-checksum.md): A copy got a checksum that was not of its bytes
- [`copy-fences-itself`](bug-copy-fences-itself.md): One lost packet made a change of metadata fail for as long as a seat slept
- [`copy-refused-for-own-garbage`](bug-copy-refused-for-own-garbage.md): A copy that began again was refused for its own first try
- [`copy-skips-failed-write`](bug-copy-skips-failed-write.md): A failed PUT replaced a later change of metadata, if the metadata had been changed before
- [`copy-takes-double`](bug-copy-takes-double.md): A copy that only one holder could clone was stored six times
- [`create-race`](bug-create-race.md): Devices that raced to make a bucket were all told that it existed
- [`crowded-gateway`](bug-crowded-gateway.md): A backup lost files beside a program that kept adding requests
- [`curl-silent-put`](bug-curl-silent-put.md): If the node stopped during an upload to a link, `curl -f` exited with 0
- [`cut-off-client`](bug-cut-off-client.md): A write whose client was cut off can replace that client's next one
- [`cut-off-seats`](bug-cut-off-seats.md): Given-up seats that cannot know of the rescue go on serving
- [`damaged-roster`](bug-damaged-roster.md): A damaged roster was never fetched from members who joined by invitation
- [`dead-before-upgrade`](bug-dead-before-upgrade.md): A laptop that died before its upgrade counted as running, and blocked a rescue
- [`dead-disks-veto`](bug-dead-disks-veto.md): A seat with a dead disk kept a partition frozen for good
- [`dead-share`](bug-dead-share.md): A guest's ListBuckets named a bucket that its owner had deleted
- [`delete-as-lock-ends`](bug-delete-as-lock-ends.md): A delete got 503 just as its lock ended
- [`delete-bucket-loses-put`](bug-delete-bucket-loses-put.md): A PUT and a DeleteBucket both succeeded, and the object was gone
- [`delete-bucket-never-ends`](bug-delete-bucket-never-ends.md): DeleteBucket never answered while another device looked at the bucket
- [`deleted-backup-called-complete`](bug-deleted-backup-called-complete.md): A deleted backup was given as the last complete one
- [`deleted-before-return`](bug-deleted-before-return.md): Deleting a bucket that a rescue has left empty ends the writes that return
- [`deleted-catalogue-keeps-quota-full`](bug-deleted-catalogue-keeps-quota-full.md): With `catalogue.v1` deleted, deleting objects did not relieve the quota
- [`deleted-data-returns`](bug-deleted-data-returns.md): A laptop that was off for a month kept deleted blocks on the disks for good
- [`deletes-fill-disks`](bug-deletes-fill-disks.md): Deletes of absent keys filled small disks
- [`demos-share-a-port`](bug-demos-share-a-port.md): Two demos could choose one port
- [`device-limit`](bug-device-limit.md): After 32 devices, revoked ones too, the phrase set up no more
- [`digest-collision`](bug-digest-collision.md): A writer could make two sets of records share a digest
- [`disk-above-chosen-folder`](bug-disk-above-chosen-folder.md): A folder that was made again without its disk passed for the chosen one
- [`disk-ejected-during-backup`](bug-disk-ejected-during-backup.md): A backup with nothing of a chosen disk was called complete
- [`doctor-hangs`](bug-doctor-hangs.md): `doctor` never ended if the node was frozen
- [`doctor-misses-repair`](bug-doctor-misses-repair.md): `status` and `doctor` were silent about some blocks that lack a copy
- [`doctor-misses-unconfirmed`](bug-doctor-misses-unconfirmed.md): `status` and `doctor` found nothing wrong while a shared bucket waited for `device rekey`
- [`doctor-stale-node`](bug-doctor-stale-node.md): `doctor` called the versions good on a node that had not been restarted
- [`doctor-trusts-dead-lasting-address`](bug-doctor-trusts-dead-lasting-address.md): `doctor` called a lasting address good that led nowhere
- [`doctor-wrong-disk`](bug-doctor-wrong-disk.md): `doctor` measured the wrong disk when `blocks/` was on another
- [`dropped-folder-never-ends`](bug-dropped-folder-never-ends.md): A dropped folder was stored again and again
- [`earlier-blocks`](bug-earlier-blocks.md): A thief could give hosts false bytes under the names of blocks of 0.4
- [`earlier-look-hides-left-out`](bug-earlier-look-hides-left-out.md): An earlier `rescue lacking` hid what a restore left out
- [`early-verdict`](bug-early-verdict.md): A laptop could be judged gone after 46 hours, not 48
- [`edit-of-keys-undone`](bug-edit-of-keys-undone.md): A key that was removed by hand could go on working
- [`edited-stick-never-complete`](bug-edited-stick-never-complete.md): A stick whose files were edited was taken for another disk
- [`emptied-seat-follows-sleeper`](bug-emptied-seat-follows-sleeper.md): A seat with an emptied disk followed a sleeper's old epoch, and its partition stopped
- [`emptied-stays-out`](bug-emptied-stays-out.md): An emptied seat did not catch up while half of the homes slept
- [`empty-disk-restarted`](bug-empty-disk-restarted.md): An emptied disk let given-up seats serve, if its node was restarted
- [`empty-disk-unfences`](bug-empty-disk-unfences.md): One emptied disk let seats that a rescue gave up serve again
- [`empty-disk-waits`](bug-empty-disk-waits.md): Among many homes, an emptied disk waited hours for its blocks
- [`empty-peers`](bug-empty-peers.md): A power cut emptied peers.json, and the device was lost to the mesh
- [`empty-put-refused`](bug-empty-put-refused.md): After an empty PUT was refused, an older boto3 hung on its next one
- [`empty-seats-wait-in-turn`](bug-empty-seats-wait-in-turn.md): The seats of an empty partition waited two minutes for each other
- [`endless-overload`](bug-endless-overload.md): A stall of half the hosts caused an outage that did not end
- [`equal-files-rename-alarm`](bug-equal-files-rename-alarm.md): Renaming hundreds of equal files was reported as a large deletion
- [`even-epoch-at-dusk`](bug-even-epoch-at-dusk.md): A shrinking epoch kept one sleeper too many
- [`every-503-blames-laptops`](bug-every-503-blames-laptops.md): The page blamed sleeping laptops for every refusal
- [`executor-away`](bug-executor-away.md): A clean restart made a seat depend on one other
- [`expulsion-test`](bug-expulsion-test.md): A test's wait could match a vote that had been withdrawn
- [`failed-check-still-complete`](bug-failed-check-still-complete.md): A backup was called complete after the check had failed
- [`failed-listing-yields-restored-key`](bug-failed-listing-yields-restored-key.md): One failed listing of `kept/` yielded a restored key
- [`failed-put-outlives-null-delete`](bug-failed-put-outlives-null-delete.md): A failed PUT appeared after an acknowledged delete by id
- [`failed-read-locks-listings`](bug-failed-read-locks-listings.md): A read that failed left a seat's listings of a bucket locked
- [`failed-write-after-copy`](bug-failed-write-after-copy.md): A write that failed could take effect after a later change of metadata
- [`failed-write-surfaces-late`](bug-failed-write-surfaces-late.md): A test let its failed write reach a second seat
- [`false-liars`](bug-false-liars.md): One host's word, or one member's blocks, stop repair
- [`false-router`](bug-false-router.md): Anyone on the LAN could fill a node's memory by posing as its router
- [`fan-out`](bug-fan-out.md): Batch deletes and ListBuckets took a gateway to four times its memory
- [`far-client-silent`](bug-far-client-silent.md): Over a long path, `aws s3 sync` exited with 0 and files missing, with no fault
- [`fast-clock-aborts-uploads`](bug-fast-clock-aborts-uploads.md): One wrong clock aborted others' uploads
- [`fast-clock-keeps-old-backups`](bug-fast-clock-keeps-old-backups.md): After a clock was far ahead, older backups were not thinned out
- [`fast-clock-silences-overdue`](bug-fast-clock-silences-overdue.md): A backup that was dated ahead silenced the warning of late backups
- [`fifth-newcomer-never-gets-in`](bug-fifth-newcomer-never-gets-in.md): Four waiting devices locked every further one at their address out
- [`file-saved-during-upload-is-mixed`](bug-file-saved-during-upload-is-mixed.md): The page stored a mix of two versions of a file
- [`final-undone`](bug-final-undone.md): Revoking a lost phone undid an expulsion that was final
- [`first-backup-never-overdue`](bug-first-backup-never-overdue.md): A first backup that never ended raised no notice
- [`first-disk-missed`](bug-first-disk-missed.md): `retire` refused over a disk that never existed
- [`first-start-erases-folder`](bug-first-start-erases-folder.md): A device's first start erased the member's own folder `waiting`
- [`flaky-expect-continue`](bug-flaky-expect-continue.md): A test left an upload under way for the next one
- [`flaky-expelled-space`](bug-flaky-expelled-space.md): The test of an expelled member's space timed the roster
- [`flaky-sick-disk`](bug-flaky-sick-disk.md): A host could miss another's return, and a test failed by chance
- [`flaky-third-copies`](bug-flaky-third-copies.md): Third copies waited for a holder that had declined, and a test failed by chance
- [`flooded-newcomer`](bug-flooded-newcomer.md): During a flood of keys, a new device took over half a minute to get in touch
- [`forfeited-put`](bug-forfeited-put.md): PUTs were acknowledged into a bucket that no longer existed
- [`forged-rescue-note`](bug-forged-rescue-note.md): Two lying homes can make a rescue necessary
- [`forget-after-restore-erases-nothing`](bug-forget-after-restore-erases-nothing.md): After a restore, `history forget` promised to erase what stayed
- [`forgotten-deletions`](bug-forgotten-deletions.md): A restore brought back objects that were deleted over 30 days ago
- [`forgotten-share`](bug-forgotten-share.md): A guest's devices disagreed on whether a shared bucket existed
- [`forgotten-while-lapsed`](bug-forgotten-while-lapsed.md): A guest's devices disagreed on a shared bucket that was forgotten while its owner was out
- [`fork-outlasts-note`](bug-fork-outlasts-note.md): Given-up seats that had become sure went on serving after the rescue's note reached them
- [`former-guest-unsalvaged`](bug-former-guest-unsalvaged.md): After a rescue, a former guest's writes never came back
- [`former-members-bucket`](bug-former-members-bucket.md): A guest could not drop a former member's bucket for a year
- [`founder-holds-old-epoch`](bug-founder-holds-old-epoch.md): A removed founder's old epoch kept new homes from taking a partition over
- [`founders-retired`](bug-founders-retired.md): Once the founding laptops were replaced, a device that started got 503
- [`fragments-fool-mtu`](bug-fragments-fool-mtu.md): On a narrow line the packet test passed in fragments
- [`fsspec-never-ends`](bug-fsspec-never-ends.md): Python's s3fs barely progresses on a slow line
- [`full-at-start`](bug-full-at-start.md): A host that started on a full disk stayed broken
- [`full-called-broken`](bug-full-called-broken.md): `doctor` told the keeper of a full disk to replace it
- [`full-disk-never-collects`](bug-full-disk-never-collects.md): A full disk with no catalogue rewrote its blocks, and never collected them
- [`full-disk-restart`](bug-full-disk-restart.md): A full disk and a restart stopped three homes, and `rescue` saw nothing
- [`full-disk-vetoes`](bug-full-disk-vetoes.md): One laptop with a full or sick disk stopped collection on every laptop
- [`fuzz-deadline`](bug-fuzz-deadline.md): Go reported the end of a fuzzer's time as a failure
- [`garbage-fills-one`](bug-garbage-fills-one.md): One member's deleted objects could bring one host near its limit
- [`garbage-returns`](bug-garbage-returns.md): Garbage could pass back and forth between its holders
- [`gateway-heap-grows`](bug-gateway-heap-grows.md): A gateway's memory grows slowly
- [`get-breaks-off`](bug-get-breaks-off.md): A GET that could not finish began anyway, if one holder was awake
- [`ghost-uploads`](bug-ghost-uploads.md): A bucket that was made again listed the uploads of the deleted one
- [`given-up-for-good`](bug-given-up-for-good.md): A laptop that was once given up was never copied from again
- [`gone-and-old-disk`](bug-gone-and-old-disk.md): A verdict or a revocation let one old disk undo writes
- [`ground-address`](bug-ground-address.md): A host with a ground address drew another node's packets
- [`growth`](bug-growth.md): Requests were refused while the cooperative grew
- [`growth-refuses-a-write`](bug-growth-refuses-a-write.md): A write was refused while a cooperative with slow disks grew
- [`guest-bucket`](bug-guest-bucket.md): A guest could not upload one file with rclone, and `rmdir` dropped a full shared bucket
- [`guest-crash`](bug-guest-crash.md): A guest's upload record crashed the owner's node
- [`guest-forges-own-upload`](bug-guest-forges-own-upload.md): A guest could change what they had uploaded
- [`guest-lets-go`](bug-guest-lets-go.md): A guest's `let-go` freed blocks of another member's bucket
- [`guest-lockout`](bug-guest-lockout.md): A guest's invisible records stopped all the owner's writes
- [`guest-quota`](bug-guest-quota.md): `status` charged a guest's uploads to the owner, and hosts charged the guest
- [`guest-write-unlisted`](bug-guest-write-unlisted.md): After a rescue, ListBuckets left out a bucket that only a guest had written to
- [`guests-overtaken-complete`](bug-guests-overtaken-complete.md): A guest's Complete or retry got 503 if others overtook it
- [`guests-thief`](bug-guests-thief.md): A guest's revoked device read on until the bucket's owner ran
- [`half-close`](bug-half-close.md): A client that closed its side of the connection got status 499
- [`half-completed`](bug-half-completed.md): After a Complete was cut off, its repeat stored nothing, and an Abort stored the upload
- [`half-deleted-version`](bug-half-deleted-version.md): A version that the seats kept was listed, but was not current
- [`half-parked`](bug-half-parked.md): A partition stopped for good after a minority had voted to park it
- [`hand-over-revocation`](bug-hand-over-revocation.md): A hand-over readmitted revoked laptops
- [`handover-drops-laptop`](bug-handover-drops-laptop.md): A laptop that was added during a hand-over was removed without a word
- [`header-rot`](bug-header-rot.md): Rot in the index file's headers spun or crashed a host
- [`headers-silently-ignored`](bug-headers-silently-ignored.md): Some headers got 200 and were not honoured
- [`hidden-lock`](bug-hidden-lock.md): A stolen device hides a locked version
- [`hints-out-of-order`](bug-hints-out-of-order.md): A laptop that had woken could be taken to sleep on
- [`hold-starves`](bug-hold-starves.md): Racing holds and tags of one locked version got 503
- [`honest-burst-is-reset`](bug-honest-burst-is-reset.md): Signed uploads were reset in a burst
- [`host-fakes-copy`](bug-host-fakes-copy.md): A laptop that never stored its blocks counted as a copy
- [`host-retire-unchecked`](bug-host-retire-unchecked.md): `host --retire` retired the last laptop of a third home
- [`hung-release`](bug-hung-release.md): A release that hung stopped the device for three minutes
- [`idle-copy-dropped-uncompared`](bug-idle-copy-dropped-uncompared.md): An idle copy of the index was dropped after seven days, whatever it held
- [`idle-open-laptop-sends-more`](bug-idle-open-laptop-sends-more.md): An idle laptop with the only open port sends four times what the manual says
- [`ignored-date`](bug-ignored-date.md): A condition whose day had one digit was ignored
- [`include-again-drops-folder`](bug-include-again-drops-folder.md): "Include again" stopped backing up a folder
- [`incomplete-backups-ignore-wrong-clock`](bug-incomplete-backups-ignore-wrong-clock.md): With no complete backup, `latest` meant one of a fast clock
- [`index-page-fault`](bug-index-page-fault.md): A dead disk crashed its host, and a hung one froze it
- [`interim-answer`](bug-interim-answer.md): The lab's client took an interim answer for the answer
- [`interim-spins`](bug-interim-spins.md): Behind a tunnel, the aws cli and boto3 still spun if the node stopped or crashed
- [`interrupted-start-hides-backups`](bug-interrupted-start-hides-backups.md): One device's interrupted first backup broke every listing
- [`invitation-lacks-open-host`](bug-invitation-lacks-open-host.md): An invitation did not name the one open host
- [`invitation-twice`](bug-invitation-twice.md): Vouching for an invitation's second user shut the first out
- [`java-expect`](bug-java-expect.md): On a busy line, Java's HTTP clients could not upload with `Expect: 100-continue`
- [`js-held-body`](bug-js-held-body.md): JavaScript's SDK stalled for minutes, and lost uploads, on a healthy line
- [`js2-plain-end`](bug-js2-plain-end.md): A script on version 2 of JavaScript's SDK exited with 0 when an answer broke off
- [`js2-silent-copy`](bug-js2-silent-copy.md): A slow copy that failed never ended for version 2 of Amazon's JavaScript SDK
- [`keepers-leave`](bug-keepers-leave.md): When three of six keepers left, nobody could settle again
- [`key-race`](bug-key-race.md): A removed S3 key went on working if another `key` command ran beside it
- [`keyless-device-lets-go`](bug-keyless-device-lets-go.md): A device without the newest key found nothing lacking, and let go
- [`keyless-device-restores-nothing`](bug-keyless-device-restores-nothing.md): A device without the newest key finished a restore with no bucket
- [`keyless-forms-shut-gateway`](bug-keyless-forms-shut-gateway.md): A client with no key shut everybody out of a gateway
- [`keyless-forms-shut-uploads-out`](bug-keyless-forms-shut-uploads-out.md): Stalled forms with no key shut other machines' uploads out
- [`keys-stay-refused`](bug-keys-stay-refused.md): After one failed read of `s3-keys.json`, every request got 403
- [`lacking-hides-newest-after-copy`](bug-lacking-hides-newest-after-copy.md): After one `rescue lacking --copy`, a newer version was hidden
- [`lacking-misses-locks-and-metadata`](bug-lacking-misses-locks-and-metadata.md): Locks, metadata and settings that only lost laptops had were never offered back
- [`lacking-misses-undone-versions`](bug-lacking-misses-undone-versions.md): `rescue lacking` missed versions that an undo had brought back
- [`lacking-misses-write-after-delete`](bug-lacking-misses-write-after-delete.md): `rescue lacking` missed a write that was dated before the deletion that it followed
- [`lacking-overwrites-members-revert`](bug-lacking-overwrites-members-revert.md): `rescue lacking --copy` overwrote a return to earlier contents
- [`lacking-revives-deleted-version`](bug-lacking-revives-deleted-version.md): `rescue lacking --copy` brought back a version that was deleted since the restore
- [`lagging-seat-memory`](bug-lagging-seat-memory.md): A seat that fell behind kept every write waiting
- [`lapsed-keepers`](bug-lapsed-keepers.md): Laptops whose keepers' admissions lapsed vanished, with other members' only copies
- [`lapsed-quota-blocks-repair`](bug-lapsed-quota-blocks-repair.md): Files stored under a larger quota were never repaired once that vote had lapsed
- [`laptop-writes`](bug-laptop-writes.md): A revoked device wrote through its member's donated laptop
- [`large-change-hidden`](bug-large-change-hidden.md): A key could overwrite a whole bucket and raise no alarm
- [`large-edit-made-twice`](bug-large-edit-made-twice.md): An edit of a large older version took effect twice
- [`large-file-never-stored`](bug-large-file-never-stored.md): The page could store no new file of over 1 GiB
- [`large-head-edit-goes-back`](bug-large-head-edit-goes-back.md): New tags on a large old version could be read, and then vanish
- [`large-write-stored-nowhere`](bug-large-write-stored-nowhere.md): A write of thousands of parts got 200, and was stored nowhere
- [`last-copy-refused`](bug-last-copy-refused.md): Repair refused the last copy of a keeper's blocks
- [`lasting-name-ignored`](bug-lasting-name-ignored.md): A laptop's new address was ignored for ten minutes, though its lasting name was right
- [`late-carriers`](bug-late-carriers.md): Carriers that returned after a rescue did not hand in their writes
- [`late-collection`](bug-late-collection.md): Deleted blocks stayed after 35 generations
- [`late-mount`](bug-late-mount.md): A disk that was mounted after the start was never listed
- [`late-open-drops-note`](bug-late-open-drops-note.md): A run that opened its index late did not count as live
- [`late-put-destroys-null-version`](bug-late-put-destroys-null-version.md): A PUT that was under way as versioning began replaced the `null` version
- [`late-third-copies`](bug-late-third-copies.md): Third copies took minutes on full lines, or when two lids closed
- [`later-format-called-absent`](bug-later-format-called-absent.md): A version in a later sealed format "did not exist"
- [`latin-name`](bug-latin-name.md): A name that is not UTF-8 spoilt its folder's listing
- [`leaving-after-waking`](bug-leaving-after-waking.md): A laptop that woke declined seats for a minute
- [`lent-disk-never-recovers`](bug-lent-disk-never-recovers.md): After a passing disk error, `lend off` never freed the disk
- [`less-disk-stops-repair`](bug-less-disk-stops-repair.md): Once keepers lowered their offers, older data was refused repair
- [`level-rises-after-take-back`](bug-level-rises-after-take-back.md): The level rose after all laptops had been taken back to 0.5
- [`lid-during-a-turn`](bug-lid-during-a-turn.md): A lid that closes while another laptop upgrades stops a bucket
- [`lids-at-once`](bug-lids-at-once.md): Lids that close together stop a bucket
- [`line-narrows`](bug-line-narrows.md): A line that narrowed failed large requests for ten minutes
- [`linked-file-called-backed-up`](bug-linked-file-called-backed-up.md): A link to a file elsewhere passed for a backed-up file
- [`list-behind-markers-never-ends`](bug-list-behind-markers-never-ends.md): After a large folder was deleted with versioning, every LIST got 503
- [`listing-one-seat`](bug-listing-one-seat.md): One seat of five made a listing show an empty bucket
- [`listing-reader`](bug-listing-reader.md): A read-only guest with a seat removed keys from listings for good
- [`listing-stays-broken-after-full-disk`](bug-listing-stays-broken-after-full-disk.md): A guest's listings kept failing once its disk had been full
- [`listing-turns`](bug-listing-turns.md): Gateways asked for a listing's turn in step, and none got it
- [`lock-outlasts-power-cut`](bug-lock-outlasts-power-cut.md): After a short power cut, a lock ended up to 15 minutes late
- [`logout-erases-note`](bug-logout-erases-note.md): After a logout, the next restart of a node counted as a reboot
- [`lone-frozen-seat-waits`](bug-lone-frozen-seat-waits.md): A seat that had frozen itself waited for turns that nobody would take
- [`lone-later-epoch`](bug-lone-later-epoch.md): One laptop with a later epoch stops three that were restored
- [`long-list`](bug-long-list.md): A volume of over 100,000 blocks was listed only in part
- [`long-look`](bug-long-look.md): DeleteBucket could fail on every try after millions of deletions
- [`long-read-never-ends`](bug-long-read-never-ends.md): A long read of an epoch that nobody confirmed never ended
- [`long-replies`](bug-long-replies.md): Any reply of the index could be 8 MiB
- [`loosened-checks`](bug-loosened-checks.md): Checks had been loosened after they failed
- [`lost-backup-still-listed-complete`](bug-lost-backup-still-listed-complete.md): Backups whose blocks were lost stayed listed as complete
- [`lost-blocks-unnoticed-in-backups`](bug-lost-blocks-unnoticed-in-backups.md): A backup whose blocks were lost counted as complete
- [`lost-file-not-named`](bug-lost-file-not-named.md): `status` said to store lost objects again, and named none
- [`lost-folder`](bug-lost-folder.md): A laptop that lost a folder of blocks refused their repair
- [`lost-key-404`](bug-lost-key-404.md): A month after a rescue, guests take a guest's write for a deletion
- [`lost-objection-erases-blocks`](bug-lost-objection-erases-blocks.md): Collection took a lost or late objection for consent
- [`mapped-file-stays-stale`](bug-mapped-file-stays-stale.md): Complete backups kept a file's old contents while its dates stood still
- [`mc-mirror`](bug-mc-mirror.md): `mc mirror -a` copied nothing, and exited with 0
- [`mc-mv-loses-file`](bug-mc-mv-loses-file.md): `mc mv` between buckets exited with 0, and the file was in neither
- [`mend-rename`](bug-mend-rename.md): A power cut between two renames discarded a mended index
- [`mended-seat-stops-bucket`](bug-mended-seat-stops-bucket.md): One laptop's mended index stopped a bucket of three seats
- [`mended-without-note`](bug-mended-without-note.md): A node that had mended its index file kept no restart note
- [`mesh-unproved-address`](bug-mesh-unproved-address.md): A peer could turn its traffic on an address that it did not own
- [`metered-forwards`](bug-metered-forwards.md): A metered host carried other members' data over the trees
- [`misled-gateway`](bug-misled-gateway.md): A gateway that had believed lying founders never found the true seats
- [`mixed-generations`](bug-mixed-generations.md): Hosts with different `generation` settings kept partitions frozen
- [`mixed-generations-freeze`](bug-mixed-generations-freeze.md): A crash as a short generation ended froze a partition whose third seat had a long one
- [`morning-needs-witness`](bug-morning-needs-witness.md): Two live seats of three waited for a witness
- [`most-seats`](bug-most-seats.md): Homes that hold most of a partition's seats can hide its writes
- [`mount-append-zeroes-file`](bug-mount-append-zeroes-file.md): With the recipe for `rclone mount`, an append could destroy the file
- [`moved-and-changed-file-in-no-backup`](bug-moved-and-changed-file-in-no-backup.md): A file that was moved and changed during a backup was not in it
- [`moved-block-stays`](bug-moved-block-stays.md): A write that changes volume leaves a block behind
- [`moved-file-name-reused`](bug-moved-file-name-reused.md): A backup lacked a moved file whose name was used again
- [`moved-over-file-in-no-backup`](bug-moved-over-file-in-no-backup.md): A file that was moved over another during a backup was missed
- [`moved-restore-refuses`](bug-moved-restore-refuses.md): A restore that was moved to another disk took its own files for edited ones
- [`mutual-sleepers`](bug-mutual-sleepers.md): Two nodes that took each other for asleep could not meet over the trees
- [`names-in-log`](bug-names-in-log.md): A failed ListBuckets logged a bucket's name
- [`namesake-warns-one-voter`](bug-namesake-warns-one-voter.md): Only one voter was warned of a newcomer's name
- [`nap-mutes-sources`](bug-nap-mutes-sources.md): A laptop that napped during a repair shunned its healthy sources
- [`narrow-ipv6`](bug-narrow-ipv6.md): A narrow IPv6 path failed large requests, though IPv4 was sound
- [`narrow-line`](bug-narrow-line.md): A stranger's frame cut off bulk data on a narrow line
- [`narrow-path-stops-downloads`](bug-narrow-path-stops-downloads.md): A line that was narrow only inwards made downloads hang
- [`new-keys-shut-guests-out`](bug-new-keys-shut-guests-out.md): The page promised new keys to guests who need a new code
- [`new-laptop-called-too-old`](bug-new-laptop-called-too-old.md): `doctor` called a new laptop of this very release too old
- [`new-time-zone-misdates-backups`](bug-new-time-zone-misdates-backups.md): After a change of time zone, `restore latest` gave an older backup
- [`newcomer-loses-devices`](bug-newcomer-loses-devices.md): Later newcomers took devices from an earlier one
- [`newcomer-never-learns-lasting-name`](bug-newcomer-never-learns-lasting-name.md): Invitations and waiting newcomers never got the lasting address
- [`night-blip`](bug-night-blip.md): A short outage at night stopped every bucket until the morning
- [`night-newcomer`](bug-night-newcomer.md): A device that started at night read nothing
- [`night-no-volume`](bug-night-no-volume.md): At night, writes were refused although two homes were awake
- [`night-quota`](bug-night-quota.md): At night a member could use only a fifth of their quota
- [`night-relay`](bug-night-relay.md): Three homes that took turns did not carry a night
- [`night-test-draws-lids-at-once`](bug-night-test-draws-lids-at-once.md): The night's test could ask for what no quorum gives
- [`night-visits`](bug-night-visits.md): A laptop that never sleeps kept deleted data for weeks
- [`night-wrong-laptop`](bug-night-wrong-laptop.md): A home's seat stayed on its laptop that sleeps
- [`nightly-shutdowns`](bug-nightly-shutdowns.md): Deleted data was never collected if three laptops were shut down every night
- [`no-length`](bug-no-length.md): A PUT that declared no length got 200, and emptied the object
- [`no-room-for-repair`](bug-no-room-for-repair.md): Repair stopped with the disks half empty
- [`no-status-line`](bug-no-status-line.md): A read that failed after a few bytes had no status line
- [`node-not-restarted`](bug-node-not-restarted.md): Beside a node that was not yet restarted after an upgrade, commands gave obscure errors
- [`nothing-to-repair-before-seats-move`](bug-nothing-to-repair-before-seats-move.md): `status` said "Nothing to repair" while a revoked laptop still had seats
- [`null-marker-repeats-versions`](bug-null-marker-repeats-versions.md): A listing showed versions twice, if a page had ended at `null`
- [`null-version-called-absent`](bug-null-version-called-absent.md): A read of the `null` version got 404, although the key always had one
- [`offer-test`](bug-offer-test.md): The test of a full laptop's seats could pick a laptop that was not full
- [`offset-hides-changes`](bug-offset-hides-changes.md): With `clock_offset`, `aws s3 sync` never backed up a changed file
- [`old-code`](bug-old-code.md): An old `--all` code replaced the present one
- [`old-gateway-locked-puts-fail`](bug-old-gateway-locked-puts-fail.md): Gateways of 0.5 got 503 for racing locked writes
- [`old-half-complete-overwrites`](bug-old-half-complete-overwrites.md): A Complete that 0.5 had left half done still overwrote later writes
- [`old-index-rot`](bug-old-index-rot.md): Rot in an index of 0.1 or 0.2 stopped a bucket after the upgrade, or crashed the node
- [`old-keeper-revokes`](bug-old-keeper-revokes.md): An earlier keeper could revoke an adopted laptop for ever
- [`old-link`](bug-old-link.md): A version 2 link for 30 days is refused at first, and works from day 23
- [`old-partition`](bug-old-partition.md): Seats of an old partition were not replaced
- [`old-program-new-cooperative`](bug-old-program-new-cooperative.md): A program of 0.5 joined a cooperative that 0.6 had founded, and could never use it
- [`old-ranges-fail-one-by-one`](bug-old-ranges-fail-one-by-one.md): Ranges of an object of 0.4 failed one after another
- [`old-rescue-never-collects`](bug-old-rescue-never-collects.md): A partition that was rescued under 0.1 never gave space back
- [`old-rescue-serves`](bug-old-rescue-serves.md): Laptops that a rescue of 0.4 had given up served old data
- [`old-rescue-undoes-writes`](bug-old-rescue-undoes-writes.md): After a rescue under 0.1, returning laptops replaced later writes
- [`old-restic-restore-never-ends`](bug-old-restic-restore-never-ends.md): With restic 0.16, an interrupted restore could fail at every rerun
- [`old-seats-fail-plain-puts`](bug-old-seats-fail-plain-puts.md): While laptops run 0.5, a PUT that races with a Complete can get 503
- [`old-twin-completes-again`](bug-old-twin-completes-again.md): A stalled Complete undid a PUT, after a device of 0.5 had completed the same upload
- [`old-votes`](bug-old-votes.md): After an upgrade, expelled members returned and admitted ones were shut out
- [`one-home-stops-all`](bug-one-home-stops-all.md): With three seats, one lost home and a restart stopped every bucket
- [`one-returns`](bug-one-returns.md): A keeper who revoked their dead laptop did not get their writes back after a rescue
- [`one-seat-forgets`](bug-one-seat-forgets.md): One altered seat can make a read stale
- [`one-seat-stops`](bug-one-seat-stops.md): One lying seat of five stopped a partition
- [`open-contacts-forgotten`](bug-open-contacts-forgotten.md): A restart forgot which contacts have open ports
- [`open-hand-over`](bug-open-hand-over.md): Two commands overlooked a hand-over that was not settled
- [`open-host-renumbered`](bug-open-host-renumbered.md): A new public address loses the one open host
- [`order-sent-twice`](bug-order-sent-twice.md): On a slow line, repair fetched again what an order had already brought
- [`other-localhost`](bug-other-localhost.md): Another user could receive what clients sent to `localhost`, while the node ran
- [`outage-queue`](bug-outage-queue.md): In an outage, queued uploads were refused one by one, over minutes
- [`over-its-offer`](bug-over-its-offer.md): A laptop stayed over a lowered offer, and `doctor` called that good
- [`overload-no-recovery`](bug-overload-no-recovery.md): After an overload, requests still failed a minute later
- [`overtaken-pull`](bug-overtaken-pull.md): A restore from busy, narrow lines could be told that its holders slept
- [`overtaken-upload`](bug-overtaken-upload.md): An upload that another overtook was dated too late, so a sync kept its old contents
- [`overtaken-write`](bug-overtaken-write.md): Writes that raced on one key got 503, with no fault
- [`overtaken-write-not-kept`](bug-overtaken-write-not-kept.md): A write that a plain one overtook could be acknowledged, and missing from the history
- [`owls-outvoted`](bug-owls-outvoted.md): Buckets parked for the night, though enough homes never slept
- [`own-disk-blamed-on-bucket`](bug-own-disk-blamed-on-bucket.md): A full disk at home had sound backups called damaged
- [`own-laptop-vouches-for-withdrawn-release`](bug-own-laptop-vouches-for-withdrawn-release.md): A device took a withdrawn release on the word of a laptop that had slept too
- [`own-share-alias`](bug-own-share-alias.md): An owner who accepted their own code got a second name for the bucket
- [`page-calls-own-upload-a-clash`](bug-page-calls-own-upload-a-clash.md): After an outage, the page took its own upload for another file
- [`page-small-faults`](bug-page-small-faults.md): Small faults of the page
- [`page-untrue-reports`](bug-page-untrue-reports.md): The page gave untrue reports, and had dead ends
- [`panel-signs-twice`](bug-panel-signs-twice.md): One laptop of a panel could admit two users of an invitation
- [`parallel-transfers-swell-gateway`](bug-parallel-transfers-swell-gateway.md): A client's parallel transfers could take a gateway to the bound on its memory
- [`parts-keep-quota`](bug-parts-keep-quota.md): The parts in a deleted bucket keep their quota if the node stops
- [`pasted-at-prompt`](bug-pasted-at-prompt.md): A whole code that was pasted at a terminal was refused as damaged
- [`pause-fails-a-trial`](bug-pause-fails-a-trial.md): A pause of 33 s failed a good release's trial
- [`phone-port-eats-memory`](bug-phone-port-eats-memory.md): Anybody on the home network could fill the node's memory through a phone's port
- [`plain-put-gets-409`](bug-plain-put-gets-409.md): A guest's PUT with no condition got 409 if its first try had been lost
- [`planted-faults`](bug-planted-faults.md): The test of planted faults needed a second of real time
- [`player-test`](bug-player-test.md): The test of a skipping player sometimes counted too many bytes
- [`port-taken`](bug-port-taken.md): Another user of the device can take the S3 port while the node is stopped
- [`power-cut-waits-for-laggard`](bug-power-cut-waits-for-laggard.md): After a power cut, three homes waited for the laptop that was behind
- [`preview-test`](bug-preview-test.md): A test counted the tail of a download as a preview's bytes
- [`provision-again`](bug-provision-again.md): A second `provision` brought removed S3 keys back
- [`prune-during-a-restore`](bug-prune-during-a-restore.md): A prune erased the backup that an unfinished restore needed
- [`pruning-trusts-tags-and-dates`](bug-pruning-trusts-tags-and-dates.md): Pruning could drop a true backup for a false one
- [`put-makes-bucket`](bug-put-makes-bucket.md): An object's PUT made a bucket, and its bytes were dropped
- [`quick-bedtime`](bug-quick-bedtime.md): Lids can close faster than seats move
- [`quick-restarts`](bug-quick-restarts.md): Quick restarts with one of three homes asleep blocked new buckets
- [`quota-early`](bug-quota-early.md): A quota was "used up" at 77%
- [`quota-not-freed`](bug-quota-not-freed.md): A quota was "used up" with an empty bucket
- [`races-stop-bucket`](bug-races-stop-bucket.md): Racing PUTs spent the allowance for changes of versioning
- [`rationed-told-to-revoke`](bug-rationed-told-to-revoke.md): `device add` told a member who only had to wait to revoke devices
- [`rclone-download-mixes-versions`](bug-rclone-download-mixes-versions.md): rclone joined two versions of a large file
- [`rclone-held`](bug-rclone-held.md): Beside an upload by the aws cli on a narrow line, rclone stored no photo
- [`reader-writes`](bug-reader-writes.md): A guest who "may read" wrote and deleted
- [`readmitted-member`](bug-readmitted-member.md): One lapsed vote deleted every bucket of a readmitted member
- [`recipes-leave-files-out`](bug-recipes-leave-files-out.md): The recipes for mirrors left files out
- [`recover-keeps-all-eras`](bug-recover-keeps-all-eras.md): An interrupted `recover` left every future key on the device for good
- [`refetched-program-is-killed`](bug-refetched-program-is-killed.md): A program that was fetched again never passed its trial, and was killed
- [`refused-as-outage`](bug-refused-as-outage.md): A guest without access was told that the homes are out of reach
- [`refused-but-done`](bug-refused-but-done.md): A batch delete or a CreateBucket got 403, and took effect
- [`refused-delete-aborts-uploads`](bug-refused-delete-aborts-uploads.md): A DeleteBucket that was refused had destroyed the uploads
- [`refused-for-room-and-stored`](bug-refused-for-room-and-stored.md): A PUT that got 507 could be stored all the same
- [`rekey-stuck`](bug-rekey-stuck.md): One sleeping bucket, or many buckets, kept `device rekey` from finishing
- [`relayed-calls-pass-uplink-limit`](bug-relayed-calls-pass-uplink-limit.md): A laptop sent three times its `--uplink` while it passed on small calls
- [`remade-unlisted`](bug-remade-unlisted.md): After a rescue, ListBuckets left out a bucket that held objects
- [`remap-test`](bug-remap-test.md): The test of the remapping NAT gave each packet half a second
- [`remote-batch-runs-out-of-probes`](bug-remote-batch-runs-out-of-probes.md): A batch delete from another machine got 503 after minutes
- [`removed-disk-mended`](bug-removed-disk-mended.md): "Nothing to repair" as soon as a removed laptop's disk was mended
- [`removed-disk-put-back`](bug-removed-disk-put-back.md): Just after a removed laptop's disk was put back, `status` said to switch off the only copies
- [`removed-disk-unplugged`](bug-removed-disk-unplugged.md): "Nothing to repair" while a removed laptop missed the disk with the only copies
- [`removed-doctor`](bug-removed-doctor.md): `doctor` told the keeper of a removed laptop to offer more disk
- [`removed-index-folder-never-returns`](bug-removed-index-folder-never-returns.md): A running laptop whose `index/` was removed stayed out of service
- [`removed-key-writes-later`](bug-removed-key-writes-later.md): A removed S3 key could still overwrite files
- [`removed-naps`](bug-removed-naps.md): After a nap of removed laptops, `status` said "Nothing to repair" while they had the only copies
- [`removed-not-upgraded`](bug-removed-not-upgraded.md): `status` gave the signal to wipe removed laptops that had not been upgraded
- [`removed-seat-wiped`](bug-removed-seat-wiped.md): `status` said "Nothing to repair" while a revoked laptop was a seat that the others needed
- [`removed-seats`](bug-removed-seats.md): The index stayed on removed laptops that held every seat
- [`rename-delete-lands-late`](bug-rename-delete-lands-late.md): A renaming's unanswered delete took effect after its copy had been deleted
- [`rename-hides-alarm`](bug-rename-hides-alarm.md): A renaming was reported as a large deletion
- [`rename-loses-files-after-lid`](bug-rename-loses-files-after-lid.md): A renaming deleted files whose copies had gone
- [`rename-revives-deleted-files`](bug-rename-revives-deleted-files.md): A renaming brought back files that were deleted under their new name
- [`rename-splits-folder`](bug-rename-splits-folder.md): A renaming merged folders unasked, or stopped halfway
- [`renewed-block-collected`](bug-renewed-block-collected.md): Collection deleted a renewed block whose header was damaged
- [`repair-blocked`](bug-repair-blocked.md): Repair waited for a sleeper, or was refused for a quota
- [`repair-not-there`](bug-repair-not-there.md): `status` showed repair that was done, and passed over a removed laptop's disk
- [`repair-room`](bug-repair-room.md): Altered programs can take the room that is kept for repair
- [`repaired-but-reported`](bug-repaired-but-reported.md): `status` said that blocks were only on a removed laptop, long after they were repaired
- [`repeat-gets-404-after-abort`](bug-repeat-gets-404-after-abort.md): A repeated Complete got 404 although it had stored its object
- [`repeat-gets-503-after-abort`](bug-repeat-gets-503-after-abort.md): A repeated Complete misses its object after an Abort and a change
- [`repeat-loses-id-after-delete`](bug-repeat-loses-id-after-delete.md): A repeated Complete loses its version ID once that version is deleted
- [`repeat-loses-id-as-versioning-begins`](bug-repeat-loses-id-as-versioning-begins.md): A repeat lost its version ID if versioning had begun during the first attempt
- [`repeat-names-no-version`](bug-repeat-names-no-version.md): After 32 later versions, a repeated request got 200 with no version id
- [`repeat-then-copy`](bug-repeat-then-copy.md): After a repeated Complete, an object's metadata could not be changed while a laptop slept
- [`repeated-complete-invalid-part`](bug-repeated-complete-invalid-part.md): A repeated Complete got 400 although its object was stored
- [`repeated-complete-lacks-checksum`](bug-repeated-complete-lacks-checksum.md): After an overwrite, a repeated Complete lacked the first answer's checksum
- [`repeated-complete-lacks-version-id`](bug-repeated-complete-lacks-version-id.md): A repeated Complete loses its version ID
- [`repeated-complete-overwrites`](bug-repeated-complete-overwrites.md): A repeated Complete put its object back over a later PUT or DELETE
- [`repeated-delete-gets-507`](bug-repeated-delete-gets-507.md): With a full index, a repeated delete by ID got 507
- [`replace-hits-later-write`](bug-replace-hits-later-write.md): The page's Replace overwrote a version that the member had not been asked about
- [`replaced-lock-admits-second-node`](bug-replaced-lock-admits-second-node.md): A restore that replaced `lock` let a second node in
- [`replayed-roots`](bug-replayed-roots.md): After a power cut, one host took every tree with old claims
- [`rescue-copy-leaps`](bug-rescue-copy-leaps.md): A change of metadata after a rescue outranked the next sixteen writes
- [`rescue-deleted-bucket`](bug-rescue-deleted-bucket.md): A returning laptop deleted a bucket that had taken writes since a rescue
- [`rescue-ends-upload`](bug-rescue-ends-upload.md): An upload that a rescue brought back ends when the lost laptops return
- [`rescue-ghost-bucket`](bug-rescue-ghost-bucket.md): A running device went on using a policy that a rescue had lost
- [`rescue-locks-guests`](bug-rescue-locks-guests.md): Writes that came back after a rescue shut a bucket's guests out
- [`rescue-not-believed`](bug-rescue-not-believed.md): A rescue that only half of the homes still hold is not believed
- [`rescue-number-overflows`](bug-rescue-number-overflows.md): Hosts took a rescue whose number no version has room for
- [`rescue-one-at-a-time`](bug-rescue-one-at-a-time.md): Lost laptops that returned one after another never handed in some members' writes
- [`rescue-one-seat`](bug-rescue-one-seat.md): After a rescue beside a retiring laptop, one laptop alone acknowledged writes
- [`rescue-outvoted`](bug-rescue-outvoted.md): One emptied disk let the branch that a rescue gave up outvote it
- [`rescue-race`](bug-rescue-race.md): Seats that returned during a rescue left two branches
- [`rescue-refuses-returning-writes`](bug-rescue-refuses-returning-writes.md): After a rescue from older copies, returning overwrites and deletions were refused
- [`rescue-remade-bucket`](bug-rescue-remade-bucket.md): An object whose metadata was changed after a rescue vanished when the lost laptops returned
- [`rescue-revives-names`](bug-rescue-revives-names.md): After a rescue, a long-absent laptop brought back deleted names
- [`rescue-seat-keeps-failed-write`](bug-rescue-seat-keeps-failed-write.md): A seat of a rescue from older copies kept its failed writes
- [`rescue-slow`](bug-rescue-slow.md): The last signer's `keyroute rescue` ran for many minutes, and said nothing
- [`rescue-stops-shared`](bug-rescue-stops-shared.md): Signing a rescue stopped a guest's healthy shared buckets
- [`rescue-then-copy`](bug-rescue-then-copy.md): A change of metadata after a rescue kept a missing write from coming back
- [`rescue-unlists-bucket`](bug-rescue-unlists-bucket.md): A rescue of the catalog alone left a bucket out of ListBuckets
- [`rescue-wait-skipped`](bug-rescue-wait-skipped.md): A restart let a rescue serve before the seats that it gave up had stopped
- [`rescued-null-gets-an-id`](bug-rescued-null-gets-an-id.md): `rescue lacking --copy` gives a `null` version an ID
- [`rescues-rot`](bug-rescues-rot.md): A flipped bit in `rescues.cbor` kept a device from its buckets
- [`restarts-unroute`](bug-restarts-unroute.md): After a few restarts of the hosts, a device was in no tree
- [`restore-again-hides-newest`](bug-restore-again-hides-newest.md): A second run of a restore hid the newest version from `rescue lacking`
- [`restore-as-again-after-upgrade`](bug-restore-as-again-after-upgrade.md): `restore --as` revived a version in a copy that 0.5 had begun
- [`restore-as-changes-versions`](bug-restore-as-changes-versions.md): `rescue restore --as` changed `null` versions, and dropped the state of versioning
- [`restore-as-fast-clock-revives-deletes`](bug-restore-as-fast-clock-revives-deletes.md): With a fast clock, a second `restore --as` undid deletions
- [`restore-as-keeps-deleted`](bug-restore-as-keeps-deleted.md): A further `restore --as` said nothing of deletions that it had found since
- [`restore-as-mixes-buckets`](bug-restore-as-mixes-buckets.md): `restore --as` mixed two buckets into one
- [`restore-as-puts-labels-back`](bug-restore-as-puts-labels-back.md): A further `rescue restore --as` undid a client's change of tags or of a hold
- [`restore-as-skips-keys`](bug-restore-as-skips-keys.md): `rescue restore --as` left objects out if the new name had been used before
- [`restore-never-resumes`](bug-restore-never-resumes.md): An interrupted restore with a read-only folder could never go on
- [`restore-opens-empty-bucket`](bug-restore-opens-empty-bucket.md): A restore opened as empty a bucket of which no record had been read
- [`restore-revives-deleted-version`](bug-restore-revives-deleted-version.md): A restore made a version current that had been deleted by its id
- [`restore-revives-once-locked-versions`](bug-restore-revives-once-locked-versions.md): A restore revived deleted versions that had once had a lock
- [`restore-that-deletes`](bug-restore-that-deletes.md): A backup's node silently took the place of a stopped one
- [`restore-trusts-rotten-found-file`](bug-restore-trusts-rotten-found-file.md): A flipped bit among the found records made a restore put an older version in place
- [`restored-config`](bug-restored-config.md): A restored home folder brought old decisions back
- [`restored-folder-empty-after-power-cut`](bug-restored-folder-empty-after-power-cut.md): A restored folder had empty files after a power cut
- [`restored-host-retires`](bug-restored-host-retires.md): `host --disk` on a restored laptop retired it
- [`restored-lock-ends-by-clocks`](bug-restored-lock-ends-by-clocks.md): A restored lock ended by the clocks alone
- [`restored-no-advice`](bug-restored-no-advice.md): After every laptop was restored, `status` did not say why buckets had stopped
- [`resume-overwrites-edit-under-old-name`](bug-resume-overwrites-edit-under-old-name.md): A resumed restore replaced an edit under a name that is not UTF-8
- [`resumed-restore-overwrites-edit`](bug-resumed-restore-overwrites-edit.md): A restore that was run again replaced the member's edits
- [`resumed-restore-zeroes-file`](bug-resumed-restore-zeroes-file.md): A restore that was run again left a file of zeros
- [`retire-ignores-unreadable-index`](bug-retire-ignores-unreadable-index.md): `retire` called a laptop safe to unplug that could not open its index
- [`retire-leaves-unreadable-blocks`](bug-retire-leaves-unreadable-blocks.md): `retire` said "safe to unplug" of last copies that it could not read
- [`retire-owes-records`](bug-retire-owes-records.md): `retire` called a laptop safe to unplug while it held index records without a seat
- [`retire-stalls`](bug-retire-stalls.md): A rotten copy elsewhere, or its own sick disk, stopped `retire` without a word
- [`retire-unplugged`](bug-retire-unplugged.md): `retire` said "safe to unplug" of blocks that it could not see
- [`retire-waits-for-absent-laptop`](bug-retire-waits-for-absent-laptop.md): `retire` did not end while another laptop was off
- [`retiring-then-revoked`](bug-retiring-then-revoked.md): `status` said "Nothing to repair" after a laptop was revoked in mid-retirement
- [`retry-quota`](bug-retry-quota.md): Held retries used up the aws cli's allowance, and a restore missed files
- [`revocation-lag`](bug-revocation-lag.md): `device revoke` succeeded while most seats had not heard
- [`revoke-unasked`](bug-revoke-unasked.md): With no terminal, `device revoke` gave a thief's guest the new keys unasked
- [`revoke-while-out`](bug-revoke-while-out.md): A lapsed member's revocation reported success, and reached nobody
- [`revoke-while-starting`](bug-revoke-while-starting.md): A revocation made while the node started was erased
- [`revoked-midway`](bug-revoked-midway.md): A revocation during a change of seats froze partitions for good
- [`revoked-return-after-rescue`](bug-revoked-return-after-rescue.md): Laptops that were revoked before a rescue never handed in their writes
- [`revoked-with-a-seat`](bug-revoked-with-a-seat.md): A revoked device overwrites or deletes, with one altered seat
- [`rewrite-stops-repair`](bug-rewrite-stops-repair.md): After a member replaced a backup, repair of a lost home stopped short
- [`rewritten-backup`](bug-rewritten-backup.md): A backup that had to be rewritten was not seen to be one
- [`rollouts-left-over`](bug-rollouts-left-over.md): Three ways in which a rollout could go wrong unattended
- [`room-test-forgets-a-write-in-doubt`](bug-room-test-forgets-a-write-in-doubt.md): A test took a write in doubt for one that had failed
- [`roster-races`](bug-roster-races.md): Two changes of the roster that cross could undo one of them
- [`rot-forgotten`](bug-rot-forgotten.md): A restart forgot the rot that had been found
- [`rot-seen-not-mended`](bug-rot-seen-not-mended.md): `status` found rotten copies, and nothing mended them
- [`rotten-folder-never-mended`](bug-rotten-folder-never-mended.md): Rot in one folder of `blocks/` left its blocks in two homes for good
- [`rough-edges`](bug-rough-edges.md): Small faults of the page and of `retire`
- [`ruby-no-signs`](bug-ruby-no-signs.md): Ruby's SDK got no signs of life, and timed out on a full line
- [`rule-erases-protected-version`](bug-rule-erases-protected-version.md): A lifecycle rule erased a version that it had to keep
- [`rule-revives-deleted-object`](bug-rule-revives-deleted-object.md): A lifecycle rule brought deleted objects back
- [`rule-stops-at-null-version`](bug-rule-stops-at-null-version.md): No lifecycle rule acted on a key with an old `null` version from a suspension
- [`rules-set-again-do-nothing`](bug-rules-set-again-do-nothing.md): Lifecycle rules that were set again did nothing until the next day
- [`running-seats-never-count-again`](bug-running-seats-never-count-again.md): Two running seats that found rot under writes stopped the bucket
- [`s3cmd-interim`](bug-s3cmd-interim.md): An s3cmd request that took over 22 s ended the command with "100 (Continue)"
- [`s3cmd-mv-onto-itself`](bug-s3cmd-mv-onto-itself.md): `s3cmd mv` of a file into its own folder deleted it
- [`s3cmd-sync-stores-wrong-file`](bug-s3cmd-sync-stores-wrong-file.md): The recipe's `s3cmd sync` stored one file under another's name
- [`s3fs-append-during-restart`](bug-s3fs-append-during-restart.md): With the recipe for s3fs, an append during an outage replaced the file
- [`s3fs-complete`](bug-s3fs-complete.md): `cp` into an s3fs mount exited with 0, and the file was not stored
- [`s3fs-slow-line`](bug-s3fs-slow-line.md): s3fs could not store 50 MB over a line of 1 Mbit/s
- [`salvage-end-503`](bug-salvage-end-503.md): A name whose deletion came back after a rescue got 503 in place of 404
- [`salvaged-file-restored-spliced`](bug-salvaged-file-restored-spliced.md): A salvaged backup restored a file with a piece cut out
- [`same-restore-command-takes-newer-backup`](bug-same-restore-command-takes-newer-backup.md): A restore that was run again restored another backup
- [`same-start-304`](bug-same-start-304.md): Two uploads that began in one second got one date, however far apart they ended
- [`seats-ignore-clock-offset`](bug-seats-ignore-clock-offset.md): Seats ignored `clock_offset`
- [`second-amend`](bug-second-amend.md): Metadata that had been changed before could not be changed while one laptop of three slept
- [`second-fsync`](bug-second-fsync.md): A second fsync was trusted after the first had failed
- [`second-interface`](bug-second-interface.md): A laptop could not answer packets that arrived at an interface with no default route
- [`second-newcomer-not-final`](bug-second-newcomer-not-final.md): Among few homes, only the first of two overlapping decisions became final
- [`second-request-dropped`](bug-second-request-dropped.md): A prompt dropped the codes that followed an empty line
- [`second-rescue-fork`](bug-second-rescue-fork.md): Seats that a rescue gave up served again once its own seats were revoked
- [`second-rescue-refused`](bug-second-rescue-refused.md): Given-up seats that could not serve kept hosts from taking a second rescue
- [`second-version-too-large`](bug-second-version-too-large.md): A second version of thousands of parts with checksums got 503 at every try
- [`seen-in-future`](bug-seen-in-future.md): `status` said "last seen -3 seconds ago"
- [`select-all-cannot-delete`](bug-select-all-cannot-delete.md): A large selection could not be deleted
- [`self-copy`](bug-self-copy.md): Changing an object's metadata undid a racing PUT or DELETE
- [`self-copy-gets-503`](bug-self-copy-gets-503.md): A copy onto itself gets 503 while others write its key
- [`self-copy-metadata`](bug-self-copy-metadata.md): A copy onto itself that kept the metadata undid a racing change of it
- [`separate-disk-refuses`](bug-separate-disk-refuses.md): Blocks on a second disk counted against the system disk
- [`service-restarts-stopped-node`](bug-service-restarts-stopped-node.md): `keyroute stop` said that the node had stopped, and its service started it again
- [`settings-empty-key`](bug-settings-empty-key.md): `settings --key ""` printed the key to every bucket
- [`settings-takes-an-apps-key`](bug-settings-takes-an-apps-key.md): `keyroute settings` printed an application's key
- [`settlement-replaced`](bug-settlement-replaced.md): Replacing the last settlement un-admitted a member, or skipped the week for objections
- [`setup-rerun`](bug-setup-rerun.md): An interrupted set-up could not be run again
- [`seventeenth-offer-never-shown`](bug-seventeenth-offer-never-shown.md): The 17th shared bucket was never offered
- [`several-old-disks`](bug-several-old-disks.md): Two disks restored from backups agreed on an old version
- [`share-returns`](bug-share-returns.md): A deleted share came back to a guest's list when its owner used the name again
- [`shared-buckets-lack-owner`](bug-shared-buckets-lack-owner.md): Two shared buckets of one name looked the same
- [`shared-name-dot`](bug-shared-name-dot.md): A guest got a bucket name that rclone and restic refuse
- [`shared-port`](bug-shared-port.md): Two nodes that started together could both serve one S3 port
- [`shared-with-all`](bug-shared-with-all.md): The code of a bucket shared with everyone outlived a membership
- [`short-generation`](bug-short-generation.md): A short generation switched parking off
- [`short-runs`](bug-short-runs.md): A laptop that restarted often never collected, and never counted silence
- [`shrunken-epoch-waits`](bug-shrunken-epoch-waits.md): An epoch that had shrunk waited for more lids
- [`sibling-unfences`](bug-sibling-unfences.md): Given-up seats still served if their homes had other laptops, or one disk was emptied
- [`sick-after-reboot`](bug-sick-after-reboot.md): Laptops called their disks failing after a power cut
- [`sick-disk-wait`](bug-sick-disk-wait.md): One sick disk holds requests up
- [`signed-link-header`](bug-signed-link-header.md): An upload link that signed a header and carried it in its query got 403
- [`sigv2-refuses-some-reads`](bug-sigv2-refuses-some-reads.md): Some reads that boto3 signs with SigV2 were refused
- [`silent-exit`](bug-silent-exit.md): A cancelled call could end a node as if it had been stopped
- [`silent-host`](bug-silent-host.md): One host that never replied stopped the others' repair
- [`silent-stop`](bug-silent-stop.md): A clean stop of the node made the aws cli exit with 0, with a file missing or short
- [`silent-timeout`](bug-silent-timeout.md): `aws s3 sync` exited with 0, and files were not stored
- [`six-seniors`](bug-six-seniors.md): Six seniors could take over a cooperative that nobody watches
- [`skipped-link-drops-its-target`](bug-skipped-link-drops-its-target.md): Skipping a link left out the folder that it led to
- [`sleepers-make-backups-may-be-damaged`](bug-sleepers-make-backups-may-be-damaged.md): Sleeping laptops made sound backups seem damaged
- [`slow-clock-backups-pruned-at-once`](bug-slow-clock-backups-pruned-at-once.md): Backups of a clock that was behind were erased as soon as it was right
- [`slow-clock-ends-the-30-days`](bug-slow-clock-ends-the-30-days.md): A wrong clock ended the 30 days in which an undo mends a backup
- [`slow-ending`](bug-slow-ending.md): A retirement, or the word that repair was done, could come minutes after the last copy
- [`slow-line-backup-resends`](bug-slow-line-backup-resends.md): On a slow line, the backup abandoned its uploads and began them again
- [`slow-morning`](bug-slow-morning.md): Seats missed the 60 s after a night
- [`slow-reader`](bug-slow-reader.md): A steady reader at 64 kbit/s was cut off as stalled
- [`slow-refusal`](bug-slow-refusal.md): A bucket whose seats slept took 10 s to refuse
- [`slow-removed-laptop`](bug-slow-removed-laptop.md): Nothing was copied from a removed laptop on a slow line
- [`slow-repair-start`](bug-slow-repair-start.md): A few blocks got their third copy late, on saturated cores
- [`slow-seat-move`](bug-slow-seat-move.md): A seat's move sometimes took over two seconds
- [`small-answers`](bug-small-answers.md): Six small ways in which S3's answers were wrong
- [`small-fourth-home`](bug-small-fourth-home.md): A fourth, smaller home stopped every write
- [`snapshot-ends`](bug-snapshot-ends.md): A bucket's snapshots stopped after a mass deletion, or by one seat's number
- [`space-never-updates`](bug-space-never-updates.md): Space kept an old answer, and named no dead laptop
- [`space-test`](bug-space-test.md): The test of an expelled member's space raced its own set-up
- [`spare-order`](bug-spare-order.md): The ration of spare copies depended on the order of reports
- [`spares-never-scrubbed`](bug-spares-never-scrubbed.md): The scrub never read spare copies
- [`spares-pass-their-limit`](bug-spares-pass-their-limit.md): Spare copies took more than their budget, on an overloaded machine
- [`sparse-night`](bug-sparse-night.md): A fast bedtime stops buckets for the night
- [`split-paste`](bug-split-paste.md): A paste that pauses at an empty line loses its later codes
- [`split-write`](bug-split-write.md): A change of seats held writes up for too long
- [`spoilt-lending-and-parity`](bug-spoilt-lending-and-parity.md): One member could have lenders passed over, and one laptop can spoil parity
- [`spoilt-name`](bug-spoilt-name.md): A thief spoilt an unused bucket name for good
- [`spoilt-policy`](bug-spoilt-policy.md): One spoilt policy ended its bucket, and failed ListBuckets and `rekey`
- [`spoilt-snapshot-vanishes-untold`](bug-spoilt-snapshot-vanishes-untold.md): A backup whose own file was overwritten vanished, and nobody was told
- [`stale-304`](bug-stale-304.md): After a DELETE and a PUT through a slow clock, a conditional GET called the old version current
- [`stale-page`](bug-stale-page.md): A seat answered from an older page
- [`stale-revocation`](bug-stale-revocation.md): Crossing revocations left later writes readable
- [`stalled-body-kept`](bug-stalled-body-kept.md): Requests whose body never came were never dropped
- [`starved-founding`](bug-starved-founding.md): Dozens of new nodes on a few cores take minutes to make a first bucket
- [`state-rots`](bug-state-rots.md): A flipped bit in a small file of state was believed
- [`status-blank-seats`](bug-status-blank-seats.md): "Nothing to repair" while an emptied laptop's seats had not caught up
- [`status-catching-up-for-minutes`](bug-status-catching-up-for-minutes.md): `status` said for five minutes that laptops were catching up
- [`status-misses-disk`](bug-status-misses-disk.md): `status` did not name a sick disk
- [`status-misses-lost-versions`](bug-status-misses-lost-versions.md): `status --all` said "Yes" while a locked old version was lost
- [`status-misses-lost-write`](bug-status-misses-lost-write.md): `status` said that the data was safe while the index lacked a write
- [`status-no-repair`](bug-status-no-repair.md): `status` said "Nothing to repair" while blocks lacked a copy
- [`status-no-rescue`](bug-status-no-rescue.md): Neither status nor doctor said that buckets waited for a rescue
- [`status-overclaims`](bug-status-overclaims.md): `status` said "Yes" without saying what it had not checked
- [`status-samples-others`](bug-status-samples-others.md): A shared library hid the loss of a member's own objects from `status`
- [`status-says-lost`](bug-status-says-lost.md): `status` called safe objects lost
- [`status-says-safe`](bug-status-says-safe.md): `status` confirmed copies that were known to be damaged
- [`status-says-uploads-refused`](bug-status-says-uploads-refused.md): `status` called the quota full while uploads succeeded
- [`status-while-handing-in`](bug-status-while-handing-in.md): `status` said "Nothing to repair" while laptops were handing in writes after a rescue
- [`steward-duel`](bug-steward-duel.md): Many stewards kept each other from moving a partition off revoked laptops
- [`stolen-before-contact`](bug-stolen-before-contact.md): A device that was stolen just after `recover` held every era
- [`stop-behind-tunnel`](bug-stop-behind-tunnel.md): Behind a tunnel, one stop makes `aws s3 sync` exit with 0 and files missing
- [`stop-does-not-stop`](bug-stop-does-not-stop.md): Uploads began again after Stop
- [`stop-hangs`](bug-stop-hangs.md): A node whose disk hung never finished stopping
- [`stop-misses-starting-node`](bug-stop-misses-starting-node.md): `keyroute stop` left a starting node to run
- [`stop-on-full-disk`](bug-stop-on-full-disk.md): `keyroute stop` on a full disk did not keep a service's node stopped
- [`stop-while-sending`](bug-stop-while-sending.md): A clean stop sent no 503 to a client that was still sending slowly
- [`stopped-work-not-counted`](bug-stopped-work-not-counted.md): Work that stopped did not say how far it had got
- [`store-under-wine`](bug-store-under-wine.md): Two tests of the block store failed under Wine
- [`stranger-blocks-recovery`](bug-stranger-blocks-recovery.md): One address stopped every recovery from a phrase
- [`stranger-crash`](bug-stranger-crash.md): Any stranger could crash any node
- [`stranger-hides-revocation`](bug-stranger-hides-revocation.md): Three strangers kept every roster change from a host
- [`stranger-memory`](bug-stranger-memory.md): Strangers swelled a host to gigabytes, and any reply could do the like
- [`sync-misses-edit`](bug-sync-misses-edit.md): A file that changed during its upload was never backed up again by `aws s3 sync`
- [`sync-misses-edit-during-pause`](bug-sync-misses-edit-during-pause.md): An upload to a paused node was dated by its waking, so a sync never sent a later edit
- [`sync-slow-clock`](bug-sync-slow-clock.md): An overwrite through a slow clock is never copied by `aws s3 sync` between buckets
- [`tab-in-header`](bug-tab-in-header.md): A tab in metadata got SignatureDoesNotMatch
- [`tags-outdate-an-object`](bug-tags-outdate-an-object.md): After tagging, an object got 412 for its own date
- [`taken-back`](bug-taken-back.md): A change that another request had taken back was acknowledged
- [`thin-links`](bug-thin-links.md): Twelve strangers halved the hosts' links
- [`tiny-home`](bug-tiny-home.md): With one tiny home of three, writes got no third copy
- [`tls-big-puts`](bug-tls-big-puts.md): With TLS, two large PUTs shut out every other upload of the aws cli
- [`tls-settings`](bug-tls-settings.md): With S3 on all addresses, `keyroute settings` printed an endpoint that no client accepted
- [`torn-write-holds-retirement`](bug-torn-write-holds-retirement.md): Half a block from a power cut holds a retirement up
- [`trial-killed-while-others-sleep`](bug-trial-killed-while-others-sleep.md): A good release failed its trial while all other laptops slept
- [`twin-epoch`](bug-twin-epoch.md): A laptop that held another epoch with the same number never rejoined
- [Two bodies of one write kept the seats apart](bug-twin-in-the-history.md)
- [`twin-record-unreadable`](bug-twin-record-unreadable.md): After an unshare or a revocation, an object got 503 while one of three homes was off
- [`two-addresses`](bug-two-addresses.md): With a cable beside Wi-Fi, the open host lost every neighbour
- [`two-big-puts`](bug-two-big-puts.md): Two large PUTs shut every other upload of over 1 MiB out of the gateway
- [`two-cores`](bug-two-cores.md): The README's test command could not pass on two cores
- [`two-dead-laptops`](bug-two-dead-laptops.md): Two dead laptops among four homes were not replaced
- [`two-emptied-disks`](bug-two-emptied-disks.md): Two emptied disks of four leave partitions stuck
- [`two-large-versions-loop`](bug-two-large-versions-loop.md): With two large versions, a hold or an undo looped and filled the index
- [`two-releases-behind`](bug-two-releases-behind.md): A laptop that the level had passed never heard of a later release
- [`two-rescues`](bug-two-rescues.md): After a second rescue, the laptops of the first brought back no overwrite or deletion
- [`two-retire`](bug-two-retire.md): Two retirements at once left two homes, and `status` did not say so
- [`two-retire-at-once`](bug-two-retire-at-once.md): Two laptops retired at once, and new objects got two copies
- [`two-rotten-bits`](bug-two-rotten-bits.md): One flipped bit on each of two laptops stopped a bucket for good
- [`two-seats`](bug-two-seats.md): Two seats needed a rescue if one was lost
- [`two-sick-no-rescue`](bug-two-sick-no-rescue.md): With two sick disks among five homes, hosts refused the rescue
- [`two-sleeping-holders`](bug-two-sleeping-holders.md): A small PUT took 2.4 s if two of its holders had just gone to sleep
- [`udp-close`](bug-udp-close.md): A second Close returned before the port was free
- [`unaware-sleeper`](bug-unaware-sleeper.md): Among three homes, one emptied disk stopped buckets for good
- [`uncollected-forgotten`](bug-uncollected-forgotten.md): A laptop that restarts daily never reported that its collection had stopped
- [`undeleted-object-gets-412`](bug-undeleted-object-gets-412.md): An object whose marker was removed got 412 for its own date
- [`undo-drops-null-version`](bug-undo-drops-null-version.md): An undo said that a `null` version was back, and it was not
- [`undo-into-a-restore-empties-bucket`](bug-undo-into-a-restore-empties-bucket.md): An undo to a time during a restore removed what that wrote later
- [`undo-misses-cut-off-deletes`](bug-undo-misses-cut-off-deletes.md): An undo left deleted the versions whose deletion was cut off
- [`undo-of-rename`](bug-undo-of-rename.md): Undoing a renaming left both names
- [`undo-overwrites-later-writes`](bug-undo-overwrites-later-writes.md): An undo overwrote writes that came after its plan
- [`undo-restores-later-tags`](bug-undo-restores-later-tags.md): An undo blamed a writer that was not there, and its rerun put later tags back
- [`undo-revives-deleted-object`](bug-undo-revives-deleted-object.md): An undo made an object readable that was deleted both then and now
- [`undo-skips-version-with-a-twin`](bug-undo-skips-version-with-a-twin.md): A version did not return if a copy of it was current
- [`undo-switches-lock-on`](bug-undo-switches-lock-on.md): An undo switched versioning and object lock on, unasked
- [`undo-takes-sleepers-for-lost`](bug-undo-takes-sleepers-for-lost.md): An undo and a restore took contents on sleeping laptops for lost
- [`undo-wrong-clocks`](bug-undo-wrong-clocks.md): With two wrong clocks, an undo picked the wrong version
- [`unfounded-partitions`](bug-unfounded-partitions.md): A founder that is lost at once leaves partitions stuck
- [`unheard-device`](bug-unheard-device.md): A device that was recovered among lost laptops used the old bucket
- [`unheard-revocation-called-done`](bug-unheard-revocation-called-done.md): The page called a device shut out before any laptop knew
- [`unknown-pack-is-trusted`](bug-unknown-pack-is-trusted.md): An examination trusted every file that the inventory lacked
- [`unknown-rescue`](bug-unknown-rescue.md): A rescue that knew nothing of an earlier one let old versions replace later writes
- [`unlock-kills-another-program`](bug-unlock-kills-another-program.md): After a crash, the node's `restic unlock` could end another program
- [`unmarked-retry`](bug-unmarked-retry.md): An unmarked retry of a conditional write is not always recognised
- [`unnamed-setting`](bug-unnamed-setting.md): Three mistakes in `config.json` got unclear messages
- [`unreadable-catalogue`](bug-unreadable-catalogue.md): One unreadable catalogue hid 64 volumes from repair
- [`unreadable-journal-stops-store`](bug-unreadable-journal-stops-store.md): A block journal that could not be read stopped every put and delete
- [`unshare-stops-listing`](bug-unshare-stops-listing.md): After a grant had ended, three homes that slept in turn stopped
- [`unshare-undone`](bug-unshare-undone.md): A rescue gave a former guest their access back for good
- [`unsigned-ranges`](bug-unsigned-ranges.md): A guest could forge ranges of objects that 0.4 stored
- [`unsure-seat-that-leaves`](bug-unsure-seat-that-leaves.md): An unsure seat served nothing for a minute after a handover that had failed
- [`unsure-waits-for-removed`](bug-unsure-waits-for-removed.md): Unsure seats left a change to a removed laptop, and their partition stopped
- [`upgrade-closes-port`](bug-upgrade-closes-port.md): A device refused S3 connections while it upgraded
- [`upgrade-full-disk`](bug-upgrade-full-disk.md): An upgrade on a full disk cost a host its seats
- [`upgrade-nothing-to-repair`](bug-upgrade-nothing-to-repair.md): `status` said "Nothing to repair" while everything was on removed laptops that were off
- [`upgraded-unplugged`](bug-upgraded-unplugged.md): `retire` said "safe to unplug" if the disk was absent at the first start after an upgrade
- [`uplink-setting`](bug-uplink-setting.md): `host --uplink 0.1` was accepted, and the node never started again
- [`upnp-first-answer`](bug-upnp-first-answer.md): UPnP tried only a router's first answer, and went by the proxy
- [`uptime-drifts`](bug-uptime-drifts.md): Each change of seats made locks end later
- [`usage-omits-old-guest-objects`](bug-usage-omits-old-guest-objects.md): `usage` showed nobody what a guest had stored under 0.3
- [`v2-link-reads-another-object`](bug-v2-link-reads-another-object.md): A version 2 link to one object opened any other
- [`v2-link-unsigned-metadata`](bug-v2-link-unsigned-metadata.md): The holder of a version 2 link could add metadata
- [`vary-origin`](bug-vary-origin.md): A script's `fetch` failed for a link that the page had shown in an `<img>`
- [`version-leaves-history`](bug-version-leaves-history.md): A version that was current can be missing from the history
- [`version-lost-as-versioning-begins`](bug-version-lost-as-versioning-begins.md): A PUT got 200 and a version id, and that version never existed
- [`versioning-hang-up-stops-bucket`](bug-versioning-hang-up-stops-bucket.md): On seats of 0.5, a refused change of versioning stopped the bucket if its client hung up
- [`versioning-stops-bucket-on-old-seats`](bug-versioning-stops-bucket-on-old-seats.md): On seats of 0.5, the 65th change of versioning in a day stopped the bucket
- [`versions-brings-back-wrong-one`](bug-versions-brings-back-wrong-one.md): "Bring back" in the Versions dialog put another version in place
- [`waking-device-old-keys`](bug-waking-device-old-keys.md): A device that slept through a revocation sealed its first writes under keys that the revoked one had
- [`warden-guard`](bug-warden-guard.md): The attack in a guard's test did not always land
- [`wide-backup`](bug-wide-backup.md): Transfers that filled a line got 503 after 45 s, on every try
- [`will-inherited-twice`](bug-will-inherited-twice.md): An old image inherited a will again, and the partition forked
- [`will-names-lost-laptop`](bug-will-names-lost-laptop.md): A will named a lost laptop rather than one whose disk failed for a moment
- [`will-names-revoked`](bug-will-names-revoked.md): A will named a revoked laptop, which then went for good
- [`will-names-sick`](bug-will-names-sick.md): A will named a laptop whose disk had failed
- [`will-names-sleeper`](bug-will-names-sleeper.md): A restart and then a shutdown left a will that named a dead laptop
- [`windows-service-programs`](bug-windows-service-programs.md): On Windows a service's commands do not follow its upgrade
- [`wish-dropped`](bug-wish-dropped.md): A flaky test that was right: the keeper's offer was dropped
- [`withdrawn-expulsion-returns`](bug-withdrawn-expulsion-returns.md): A withdrawn vote came back, and a member was expelled with two votes
- [`withdrawn-release-after-sleep`](bug-withdrawn-release-after-sleep.md): A device that woke installed a release that had no votes
- [`withdrawn-release-returns`](bug-withdrawn-release-returns.md): A withdrawn release was carried again, and laptops installed it
- [`withdrawn-versioning-loses-version`](bug-withdrawn-versioning-loses-version.md): A refused start of versioning lost the versions that a gateway of 0.5 had made
- [`writer-edits-listing`](bug-writer-edits-listing.md): A guest who may write can hide or invent names in listings
- [`wrong-phrase-dead-end`](bug-wrong-phrase-dead-end.md): A mistyped phrase left a device stuck
- [`wrong-word`](bug-wrong-word.md): A keeper's word for a restored disk undid acknowledged writes
- [`xml-swells-gateway`](bug-xml-swells-gateway.md): A few requests within the limits made a gateway take gigabytes
- [`young-block-waits`](bug-young-block-waits.md): A third copy came after 95 s
- [`zero-ballot`](bug-zero-ballot.md): One ballot ended every node that heard it
- [`zip-breaks-on-a-delete`](bug-zip-breaks-on-a-delete.md): A folder's zip broke off if one of its files was deleted
- [`zip-does-not-wait`](bug-zip-does-not-wait.md): A folder's zip broke off after 10 s of silence
- [`zip-merges-two-files`](bug-zip-merges-two-files.md): A folder's zip gave two files one name
- [`zip-of-empty-files-breaks-off`](bug-zip-of-empty-files-breaks-off.md): The zip of many empty files broke off after 45 s
- [`zip-whole-without-renamed-files`](bug-zip-whole-without-renamed-files.md): A zip ended as if whole, without files that were renamed meanwhile
- [Repeats of the tests that failed by chance](ci-repeats.md)
- [What the fixes cost on the data path](fixes-cost.md)
- [Every promise and upgrade, checked from outside](promises-checked.md)
- [Upgrades, home restores, settings and full disks, tried as a member](home-checked.md)
