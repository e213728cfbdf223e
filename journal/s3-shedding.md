Packages: s3. Release: 0.2. Status: current.

# Shedding: holders say that they are overloaded, gateways refuse, and a retry waits for a lull

Runs are of 30 or 40 s on a virtual machine of 8 cores, one each, often two at a time. The same run moved by about two points
with the machine's other load. "Peak" is `evening-peak --scale 0.05 --no-faults --rate R`, whose capacity was between 3 and 4.
"NATs" is `hard-nats --scale 0.2 --no-faults --rate 4`, where relays are the limit. Most trial runs had their drain cut to 4 s.

## The problem

`8073cfd` at peak:

| Rate | Offered | On time | GETs on time | Late | Refused | A preview's p99 |
|---|---|---|---|---|---|---|
| 3 | 222/s | 221/s | 115/s | 14 | 0 | 1.0 s |
| 4 | 294/s | 285/s | 144/s | 245 | 34 | 1.7 s |
| 6 | 441/s | 389/s | 179/s | 904 | 651 | 2.2 s |
| 9 | 662/s | 520/s | 206/s | 1,610 | 2,640 | 6.3 s |
| 12 | 882/s | 647/s | 229/s | 1,717 | 5,346 | 7.2 s |

So the target, 80% of the peak, was already met here, and says little: half the requests are HEADs and LISTs, which are always on time,
and more readers mean more cache hits. The faults were elsewhere.

- Traces showed holders with queues of 1 to 5 s. The limit of 600 ms plus three round trips was itself at the deadline, a holder that was busy but had not
  yet called itself overloaded was joined without limit, and relays' queues were in nobody's offer.
- **The aws cli lost files.** It tries three times. With half of all reads refused, `aws s3 sync` left out 5, 7 and 10 of 41 files in three runs.
- Writes were never refused, and past capacity nearly all were late.

## Who decides

`8c01a16` has all the variants, chosen by `KEYROUTE_SHED`. Each cuts the longest queue that a new read joins to 300 ms; they differ in when.

| Variant | Peak × 7: on time | late | NATs: on time | late |
|---|---|---|---|---|
| As before (`b1b888e`) | 88.2% | 797 | 71.5% | 1,045 |
| Holders say that they are overloaded | not run | | 82.3% | 465 |
| The gateway sees its own pulls queue, and limits relayed pulls | 89.5% | 695 | 85.1% | 325 |
| **Holders say so, and the gateway limits relayed pulls** | 94.8% | 120 | 88.8% | 259 |

A gateway alone sees too few pulls, learns late, and cannot tell others' load from its own slow line. A holder sees every reader, but not the relays.

## Steps on the way

| Step | Result |
|---|---|
| Each holder's word counts only for its own queue | Peak × 7: from 83.0% and 1,283 late to 88.4% and 683. Reads moved to relays, and to holders that had not noticed yet. |
| One source's word counts for all the read's sources, and the relay's learnt cost is added | 91.9%, 168 late. But 25 refusals at × 3, below capacity. |
| Large reads get a third of the wait | 93.6%, 94 late, and the same bytes on time. |
| One overloaded source allows 700 ms, two 300 ms | × 3 still had 26 refusals. Hot spots of a few seconds cover whole volumes. |
| The allowance grows from 12 readers to 60, and then 150, with long queues counting triple | × 3: 2, 0 and 0 refusals in three seeds, with 8, 1 and 4 misses in all against 13, 23 and 1 before. 120 cost nothing at × 7. |
| A small read of a hot block waits 3 s for sharers | 200 gateways fetch one new 200 KB object: 33 refused by `8073cfd`, 24 before this step, none after it in two runs. |

## A retry is served

A gateway remembers what it refused for 5 s, and does not shed that again. This needs no header, so it works for every client. The aws cli then lost nothing.

At first a retry went straight to the holders' queues. In a test where 120 objects were read again and again, repeats passed for retries, and about 550 of
each gateway's 2,200 reads were late. Retries now wait in the gateway, four running at a time.

**It has a price.** When programs retry and also keep adding requests at twice the capacity (`crowded-clients --attempts 3`), retries take all the lines:
3 answers a second were on time and 36 late, against 19 and 22 before. The aws cli beside them lost no file, against 11. Backup clients run a fixed number of
requests and want every one, so they came first. The next section removes most of that price.

## A retry waits for a lull

At twice the capacity half of all requests must fail in the end, and they must not be a backup's. No header says whose they are. What differs is that a backup
client stops asking when its requests are held. So the gateway holds retries, and serves them once it has stopped refusing new requests.

Answers on time a second in `crowded-clients --attempts 3`, one run each unless there are more figures. Without retries it is 36.6.

| Variant | On time | What was wrong with it |
|---|---|---|
| `8073cfd` | 18.9 | The aws cli missed 15 files. |
| Every retry is served (`2ce99cc`) | 2.8 | When the others wrote, the aws cli's upload failed too, and rclone's had not ended after 10 minutes. |
| Hold for a lull; after 30 s, serve only if at most 32 wait | 35.1 | In simulation, a client of 128 requests with one in 200 shed lost 21 files. Refusals that rare take minutes to stop it. |
| The same, and one of the rest for every ten new requests, saving up six | 33.9 | It lost 6 with one in 20 shed. |
| Count the new requests served during the wait (`a3c3c1d`) | not run | `evening-peak` at × 8 has no retries, but repeats of popular objects passed for them. Late answers' p99 rose from 3.5–4.6 s to 30.6 s. |
| And let a few go at once (`10af981`) | 35.2, 35.8, 35.5 | That p99 is 3.3–6.1 s. But a simulated client of 128 requests still lost a file in one run of ten, and thousands if its requests were slow. |
| **In place of that count, serve a third attempt unless more than 128 have been waiting** (`f460eb4`) | 36.0, 35.9, 35.0 | No client of up to 128 requests can lose a file. With 30 gateways at 3 a second, 29.8 are on time against 35.6; with writes, 24.6–27.7 against 27.8. |

Not built: serving retries behind new reads at the holder, or from a tenth of its line. Among many gateways either would starve a backup like everybody else.

**How long a lull.** `c74dd71` waits up to 10 s, and serves only 12 without one. Its `TestRetrySweep` simulates one gateway that sheds half of the new requests:

| | Up to 5 s, and 32 (`a3c3c1d`) | Up to 10 s, and 12 |
|---|---|---|
| Retries served for 100 new requests, at 0.4, 1, 2 and 3 requests a second | 104, 104, 60, 15 | 101, 22, 10, 16 |
| Smallest backup client that lost files, at any share shed | 64 requests of 20 s each | 32 requests of 3 s |

Files came first. The price is that a crowd of gateways with under about five requests a second each, which is the usual evening's shape, still has its retries served.
With 60 of them at twice the capacity, 24 answers a second were on time, and 31 late. A slow backup and such a gateway send the same requests at the same times.

**A cost that was not explained.** With `10af981`, in `evening-peak` at × 8, in turn, on time fell from 94.1, 92.4 and 92.7% to 92.9, 91.6 and 92.0%. By bytes it was 70.3, 65.6 and 71.1%, and then 71.1, 66.2
and 67.7%. The guess was that only one repeat now counts as the retry of each refusal. Counting all of them gave 92.7 and 91.9%, and brought back waits of 30 s.
At the workload's own rate, with lids closing, nothing is shed: 99.78% at `--scale 0.05 --duration 120s`, with no `SlowDown`.

## Writes

`write-heavy --scale 0.2 --no-faults`, with the rates of its PUTs multiplied. Answers on time a second:

| Offered | Never refuse (`97d1056`) | By the busiest holder's whole queue | By its wait for this size, large objects first | **By the second-best holder's** (`568dbbc`) |
|---|---|---|---|---|
| 88/s, just past capacity | 85, 85 | 80 | 80 | 86 |
| 111/s | 102, 98 | 74, short of CPU | 97 | 99 |
| 158/s | 86 | invalid | 94 | 102 |
| 205/s | 76 | 82 | 111 | 125 |

A write needs only two holders, so the busiest is the wrong one to ask. At 205/s, late answers fell from 4,409 to 779. The two middle variants were not committed.
Writes vary much with the machine's load: at 158/s a later pair of runs gave 103 for `8073cfd` and 116 for `568dbbc`.

## Wrong guesses, and what is not cured

- That a tighter limit was the cure. 150 ms in place of 300 changed nothing (87.5% and 87.6%) while reads could still slip to other sources.
- That `punch=false` tests relays. It sends bulk data over the trees, at 7.7 uplink bytes for each object byte, and at scale 0.05 even half the evening's reads collapse it.
  Shedding turns most of its timeouts into refusals (24 unfinished against 540), but only 3 of 38 GETs a second are on time.
- With relays as the limit, about half the misses are still late. Retries, later blocks, hedges and second copies all cross the same relays, and none is shed.
