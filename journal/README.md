# Journal

Why Keyroute is as it is: one file for each decision, with the problem, the options, their numbers and what failed. An entry
describes the code of its day. [docs/](../docs) describes today's, and [docs/figures/](../docs/figures) has the current figures.

Some words have changed since: see the [glossary](../docs/architecture.md#glossary). Earlier entries say *seal* for freeze, *courier* for carrier,
*witness* for monitor, and *keeper* for lender.

A design that lost is not in the product. Where one was built, its entry names the commit that holds it. "The starting design" is
the plan from which the work began, which is not in the repository. Start with [the baseline](baseline.md).

## The whole system

- [The baseline](baseline.md)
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
- [Old against new at full size, and the bottleneck step by step](old-against-new-full-size.md)
- [Old against new at full size, in strict turns, up to capacity](old-against-new-capacity.md)

## Mesh

- [Small calls go through holes and doors, not over the trees](mesh-doors.md)
- [Hard NATs: sprayed holes, hatches, and news of a new address](mesh-hard-nats.md)
- [Many idle gateways: late first bytes, and a host's peak memory](mesh-many-gateways.md)
- [A host that acknowledges packets and drops them](mesh-hostile-member.md)
- [Coordinates that name nodes, and how many trees](mesh-labels.md)
- [Telling what a NAT does, with no server](mesh-nat-kinds.md)
- [Port mapping against a real router, and IPv6 in the lab](mesh-port-mapping.md)
- [Less traffic at rest, and three faults of the trees](mesh-at-rest.md)
- [A first call in one round trip](mesh-first-calls.md)
- [A relay paces what it passes on, and then needs few sprayed holes](mesh-relay-queue.md)
- [256 ports for a symmetric home](mesh-ports.md)
- [Where a node's CPU goes](mesh-wake-ups.md)
- [What a host keeps of 4,000 gateways, and timers that woke it for nothing](mesh-dormant-peers.md)
- [The mesh's and the transport's figures at version 0.2](mesh-earlier-figures.md)

## Transport

- [Where the pacer gets its delay from](transport-pacer.md)
- [Large transfers that crawled, stuck or used one uplink, and cold reads that waited](transport-large-transfers.md)
- [QUIC, or trains on the mesh's own sessions](transport-quic.md)
- [Throttling repair: a fixed rate, or following delay](transport-repair-throttle.md)
- [Whose line it is, and how fast](home-line-shares.md)

## Index

- [Garbage is what every seat has no use for](index-collection.md)
- [The ranking judges a chain, and no host gives a record up](index-collusion.md)
- [Five moving seats, against three and against a fixed two of three](index-how-many-seats.md)
- [Listings compare digests, and follow no log](index-listing-by-digest.md)
- [Records reach the next seats before those seats are proposed](index-seat-change.md)
- [The simulator is checked by breaking the index](index-simulator.md)
- [Standbys are chosen by rank, awake or not](index-standbys.md)
- [bbolt, with readers held back until the fsync](index-store.md)
- [Parking at night, against late risers declining seats](index-nights.md)
- [Seat changes that fed an overload](index-overload.md)
- [Mornings that never ended, and a window for a host's own work](index-mornings.md)
- [A night that did not park, and reads that failed on slow disks](index-two-false-trails.md)
- [Seven seats, bursts of lids, and empty partitions](index-seven-seats.md)
- [Earlier figures of the index and of hosting](index-earlier-figures.md)
- [Hosts learn of a closed lid by gossip, not by heartbeats](presence-gossip.md)
- [How many seats a read asks](versions-ask-every-seat.md)
- [Deleting a bucket atomically](versions-bucket-deletion.md)
- [A failed write must not replace a later one](versions-reservations.md)
- [Sharing with everyone, and tombstones that expire](versions-sharing-and-tombstones.md)
- [A partition that never ended its epoch](index-bound-seats.md)

## Volumes and repair

- [Bounding records and copies](quota-records-and-copies.md)
- [Which survivor sends a lost block](repair-senders.md)
- [A blank disk that did not know what it had lost](repair-blank-disks.md)
- [Witnesses decide who is gone, and 48 hours is the wait](repair-verdicts.md)
- [How a host keeps blocks](volumes-store.md)
- [One volume for an object, or a volume for each block](volumes-striping.md)
- [Upload once, or three times](volumes-upload-once.md)
- [Room for repair, and a way out of a full quota](quota-room-and-way-out.md)
- [New blocks passed off as repair, and one quota over two kinds of host](quota-reserve-and-total.md)
- [Readers keep what they read, and hosts refer others to them](reader-keepers.md)
- [What each mechanism of the reader is worth](reader-mechanisms.md)
- [Pull first, and let the source decline](reader-pull-first.md)
- [A backup on two volumes](spares-own-volumes.md)
- [Parity against spare copies](spares-parity.md)
- [Who decides which blocks get spare copies](spares-ration.md)
- [Spare copies that follow reads, and only reads](spares-following-reads.md)
- [Who answers for a third copy](repair-third-copy-duty.md)
- [Repair: the first figures in full](repair-first-figures.md)
- [Fewer calls under load](reader-fewer-calls.md)
- [Near capacity: doors, lenders, and the laptops that share a line](reader-doors-and-homes.md)
- [Sick disks](volumes-sick-disks.md)
- [What a sick disk made requests wait for](volumes-sick-disk-waits.md)
- [A small PUT](volumes-small-put.md)

## Objects and S3

- [A read costs one index call, even on a cold gateway](object-one-call-per-read.md)
- [Changing grants from two devices](object-policy-ballots.md)
- [When a refusal is certain, and a revocation that needs no disk](access-refusals.md)
- [What the first use of the whole system found](s3-first-use.md)
- [The S3 front end: what is written by hand, and what is refused](s3-own-handler.md)
- [Applications that work on other S3 servers](s3-applications.md)
- [A page should cost a page](listings-snapshots.md)
- [The last round trips of a small GET and PUT](objects-small-latency.md)

## Roster and commands

- [What a first founding tripped on](commands-first-founding.md)
- [Rules that hold with no clock and no order](roster-fold.md)
- [What members can make the roster carry](roster-bounds.md)
- [What real systemd, Wine and Arm found](hosting-real-systems.md)
- [Handing everything over before a lid closes](hosting-hand-over.md)
- [Keeping laptops awake, and NetworkManager](hosting-staying-awake.md)
- [What real processes showed of S3, the roster and status](hosting-on-real-processes.md)
- [Gossip by digests](roster-gossip.md)
- [A stolen device keeps the member's key](member-key-theft.md)
- [Why adding a device takes the phrase](roster-phrase.md)
- [Status: ask the holders, and only when someone looks](status-ask-on-demand.md)
- [Building the eras](key-eras.md)
- [Why records still carry the member's signature](dating-records.md)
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
- [A lab that does not flatter the store](lab-honest-store.md)
- [A soak that can tell live data from garbage](soak-level-live-set.md)
- [Packets between machines wait until they are due](lab-batches.md)
