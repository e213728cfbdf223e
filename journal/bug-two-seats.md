Packages: index. Release: 0.4. Status: current.

# Two seats needed a rescue if one was lost

**Found by** a model tester of the index's fixes, on real processes.

**How it showed.** One of three homes slept while another's node restarted, so the next epoch had two seats. One of those died before the sleeper woke, and buckets refused until a rescue. Nothing was lost.

**Cause.** Only hosts that are awake could be seated, and a majority of two is both.

**Fix.** The next epoch keeps the sleeper's seat, and gives it nothing (`seat/sleeper.go`). It is not an empty disk: it has what it had, like any seat that has missed writes, and every majority has one of the other two.
Three rules keep that safe. The epoch begins no generation, so nothing that the sleeper holds is collected. A sleeper that has restarted is trusted only if its disk has been a seat's throughout. And it never counts as proof of earlier writes.

**Left.** A sleeper that is revoked, judged gone, or away for three generations loses its seat. If no other home has been awake in that time, the cooperative has in effect two homes, and the loss of one needs a rescue.

| Considered | Why not |
|---|---|
| Let one of two seats end the epoch | Both would, while they are cut off from each other. |
| Let it do so beside hosts that have no records | They could not check its proposal, so one lying seat could drop every record. The sleeper checks it against its own copy. |

**Tests.** `TestTwoSeatsOutlastTheLossOfOne`, the two `sleeper_test.go`, and `TestDusk`.

**Cost.** Collection waits for the sleeper, as it does for any seat. An epoch that keeps one is a few bytes longer.
