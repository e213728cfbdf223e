Packages: block. Release: 0.1. Status: current.

# The data path at evening peak, one bottleneck at a time

Runs are of `evening-peak` at `--scale 0.1` on one 8-core virtual machine, unless they say otherwise. Each
figure is one run. With faults the score moves by about 0.3 points between runs, with the luck of which
objects land on sleepers, and other layers were changing too. The counts by cause say more than the score.
With `KEYROUTE_LOG_LEVEL=debug` a node logs every step of each slow read, which is how most of these were found.

## 1. Hedging fed a collapse

**Symptom.** 78.4% on time, and 1,732 hedges for 2,900 pieces. **Cause.** Seat moves filled the uplinks,
so every pull looked stalled, and each was raced from a second and a third source. **Fix.** A piece is
raced when its measured pace says that another source would win, within a budget of a tenth of all pulls
(3658709). **After**, with the index's and the mesh's own budgets: 99.44% with faults, 99.96% without.

## 2. Hosts refused reads that they could have served

**Symptom.** "Busy" from a host that also said the bytes would leave in 3 ms. **Cause.** It judged by its
whole queue, which was 1 MiB blocks being passed on; small replies overtake those. **Fix.** Judge by the
wait that this reply would have (e9da14c). Later a lone reader on a slow path was refused too, so a
host now sheds only while it is turning many away (afbf710).

## 3. Relays, and uplinks shared with siblings

**Symptom.** At 2.5 times the read rate, 93.2%. Relayed pulls of 200 KB took 1-3 s from idle sources, and
569 MB of 3,476 were relayed. **Cause.** An offer states the source's queue and not the relay's, and a
fixed 120 ms for a relay was far too little. Readers also pulled at once from any connected holder, without
waiting for the cache. **Fix.** Each gateway learns what relays cost it, and leaves hosts alone while the
cache may answer (6cdfe3f). **After:** 98.15%, 427 MB relayed.

Both runs already had hosts telling their siblings what they send (346fb3f). Once the pacer had
learned to count siblings, that made no difference (99.07% and 98.84% with it; 98.95% and 99.16% without) and was removed.

## 4. Are caches chosen by hash worth their traffic?

| | With | Without (569749d, `KEYROUTE_NO_CACHES=1`) |
|---|---|---|
| 2.5 times the read rate, no faults | 98.15% | 87.73% |
| With faults, 90 s | 99.36% | 98.98% |
| of which, copies asleep | 46 | 96 |

## 5. Copies asleep

**Symptom.** 118 of 141 misses in a 240 s run. **Cause.** Caches kept the most-read blocks, most of which
had awake holders anyway. A block whose holders all slept was evicted like any other and could never come
back. **Fix.** Weigh a block's readers by how many of its holders sleep, and cache a block on its first
read once it is down to one (376cae6). **After:** 20 misses for that cause; 99.61% became 99.87%.

## 6. Popular clips

**Symptom.** At full size and twice the rate, 64% of clip ranges were on time. **Cause.** Only small objects
had caches, on the guess that a 1 MiB block is not worth seven previews. The top clip alone needs two whole
uplinks. **Fix.** Any block may be cached, once a reader finds its holders slow (22374ac). **After**, with
two clips read 3.7 times a second: 66.5% of their ranges on time became 99.5%.

## 7. A crowd

`flash-crowd`: 200 gateways fetch one 20 MB object. Holders refer readers to earlier readers.

| Version | Result |
|---|---|
| Each gateway seeks ten blocks at once | 83 done in 44 s. 117 gave up after 3 s as "asleep", while the holders were only swamped with first contacts. |
| Wait longer unless presence agrees; follow the gateways that served the last block | None done. The questions saturated the machine and the holders. |
| Seek two blocks at a time; a source finishes one reader's block before taking another | All done in 56 s. |
| Three at a time, with caches for large blocks | 69 s. Every reader uploaded the same blocks to their caches, 600 uploads in all. A cache now asks one reader a second. |
| Two at a time again | 78 s on one machine, and 46 s on three. One machine is at 95% of its CPU, so the rows above say as much about work per byte as about the protocol. |

Only a whole block can be passed on, so fairness is the enemy here: a holder that gave each of 200 readers
one piece would start no second source for a long time.

## 8. Writes

**Symptom.** `write-heavy` at scale 0.5: 99.43%, second copies that took up to 12 s through a relay, and a
host at 105 MB. **Cause.** A second copy was raced only if its receiver went silent, and each host owed
third copies to many others, four blocks at a time each. **Fix.** Race a slow second copy to the third
holder, which needs it anyway, and hold five third copies in memory in all (4931c95). **After:** 99.80%, 62 MB.

## 9. Overload

At five times the read rate, 73.8% were on time, with queues of up to 56 s: every refusal that a source could
spare let one more reader in. Staying overloaded for 3 s (00ffd45) gave 79.8%, and the 99th percentile of
previews fell from 27 s to 6 s. Many are still served late rather than refused: a source cannot see a
relay's queue.

## 10. One film, six viewers

At full size and twice the rate, no range of the film was on time: 4 MB/s is more than its three holders had
to spare. A gateway that already had something on order from a source always joined its queue, so the six
queued without limit. Now only a source's overload decides, and one reader alone cannot cause that (f559c30).
A unit test covers it, but an attempt to reproduce the symptom at scale 0.1 failed, so the effect in the lab is
unmeasured. Serving those viewers would take striping: see [volumes-striping.md](volumes-striping.md).

## 11. Third copies that look late

A whole run at scale 0.15 scored 99.89%, but its audit put the third copy at 159 s after the acknowledgement
at the 99th percentile, against a target of 60 s. In three more runs with debug logs, 10, 11 and 22 of about
770 writes each lost their third holder to sleep. A stand-in took those copies, normally 15 s after the first
attempt, and no host reported that it had found none. When the holder wakes it gets its copy and repair drops
the stand-in's. The audit looks only at the end, so it sees the later time. That probably explains the figure,
but the audit was not changed to prove it.

## 12. A slow backup that did not come back

One `own-backup` run with seed 2 took 78 s in place of 52, with 75 MB relayed. The seed does not fix the volume, and a later run of it took 52 s.
Of 33 uploads of 24 MB from six gateways, one of them behind a symmetric NAT, none had a slow block on a relayed path. The two late ones shared their line with other uploads.
Nothing was changed. A writer looks for a holder that it can reach directly only in its first 450 ms, and never asks whether the holders can reach each other; either could be the cause.
