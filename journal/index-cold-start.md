Packages: index. Release: 0.5. Status: current.

# Slow commits on spinning disks

**The problem.** Three open bugs [seemed to share a cause](night-full-size.md): commits of over 5 s, while other work had the disk. That held for `sick-after-reboot`. The hot bucket's stall has another cause, and `quick-bedtime` did not recur.
All runs had eight cores of an AMD EPYC, whose other cores were busy. Each figure is from one run.

## A cold file

Twelve of 40 laptops that lost power had no commit over about 2 s, with 25,000 records each. So the fault was made in one store: `go test ./lab/indexsim -run ScaleColdStart -scale -v`.
It opens 400,000 records after a power cut. For 30 s, 50 readers then ask for 100 records a second, and a writer stores 32 at a time.

**The roofline.** The disk makes 57 seeks a second, which is fewer than the lookups. It reads the whole file in order in about 3.5 s.

| | Opening | Lookups, of 3,000 | Records stored | Slowest commit |
|---|---|---|---|---|
| Before | 2.9 s | 917 | 128 | 13.6 s |
| A commit that keeps reading is never overdue. **Lost.** | 3.5 s | 1,012 | 32 | 37.7 s |
| With that, the start reads the file in order | 5.3 s | 3,011 | 7,296 | 0.48 s |
| The same without the loser. **Kept.** | 5.2 s | 3,026 | 7,232 | 0.47 s |

**The wrong guess** was that the refusal after 5 s does harm. It is what takes the readers off the disk, so that the commit can end. It stays, but people hear of a fault only after a minute.
The store already read its file in after many seeks, but by then that reading waits behind every lookup.

Two more changes have tests or a reason, and no measured gain. A commit takes on no more work after 200 ms. And its time is counted in ticks: in one traced run, the only commits over 5 s were one on each of four laptops, and lasted as long as their sleeps.
No test covers that, as a false clock cannot skip ticks.

## A change of seats in a hot bucket

`hot-index` needs more than eight cores. It was cut to 30 laptops, 14 gateways, a twentieth of its HEADs and six LISTs a second, with four lids in 40 s. The bucket kept its 198,000 records, and the disks spun.

| | From the freeze to the next epoch | Slowest PUTs (p99.9) | On time | Cores busy |
|---|---|---|---|---|
| 40 writes a second | 1.2, 0.7 s | 1.9 s | 99.93% | 42-64% |
| 100 | 3.7, 2.2 s | 7.4 s | 90.01% | 73-93% |
| 100, and a frozen seat sends 32 more of its latest writes | 2.6, 0.5, 1.5 s | 4.3 s | 97.36% | 64-77% |

In the second row no waking host's commit took over 0.9 s. The time went in round trips on full lines. Seats store writes in different orders, so exactly as many as one lacked were seldom the right ones, and most pulls took four calls and two commits.
The third run had more processor time to spare, so not all of its gain need be the change's. With a fifth of the reads, the cores were full before any lid closed, and 8% were on time. The full rate was not run again.

## The true store, audited

`keyroute-lab run workloads/long-night.json --scale 0.05 --full-store --disks --room --nights 3 --day 40s`: 40 laptops with 62,500 records each. Their disks and caches take about 70 GB of memory, so a tenth did not fit.

| | On time | Ceiling | Refused | Late | Audit |
|---|---|---|---|---|---|
| Before | 99.62% | 100% | 0 | 33 | No violation; valid |
| After (`7b82bcaf`, with other changes too) | 99.76% | 100% | 0 | 21 | No violation; valid |

So no loss shows at this size, but the void audit at a tenth has not been repeated. Here 15 homes have seven seats, and there 30 had 11. `quick-bedtime` stays open: a scene whose commits take 6 s still stops a bucket, and one with 0.5 s does not.

## What failed

**Bulk copies that take turns at checking signatures.** That is a fifth of a laptop's processor time at dusk. There were 208 commits over 0.5 s against 201, in a run that a test disturbed. It was not kept.

## The aims

| Case | Aim | Now | What stops it |
|---|---|---|---|
| Night requests with no quorum, among 800 laptops | Under 0.05% | None of 171,608, in [an earlier, invalid run](night-full-size.md#where-it-stands) with a tenth of the store. None here. | Not shown with the true store above 40 laptops |
| Hours lost with 5 million keys (modelled) | None | None with known habits; **0.55** on a first night | The copy to those who stay awake |
| Holders after 14 nights (modelled) | 25 | **27 to 37** | The bench is 21, and the model drops no old copy |
| Partitions that stop when a quarter go (modelled) | Under 1% | 0.6% by day; **2.1%** at night | Fewer seats are awake |
| Buckets that serve when 70% have rebooted (modelled) | 90% | 92% by day; **86%** at night | The same, and the rule about one old disk |
| Laptops needed in the morning (modelled) | 60% | **70 to 80%**. With 60%, 67 to 75% of partitions serve on the first and last mornings. | A majority of wardens must be awake |
| LIST of 5 million keys | 1 s, 100 MB | 0.55 s, 38 MB (earlier) | |
| `status` | 5 s | 2.2 s (earlier) | |
| A hot bucket's stall | 3 s | A change takes 2.6 s, but a PUT up to **4.3 s**, at the reduced rate | The backlog after a change |
| A hot bucket at 2,500 requests a second | 99.7% | **77.7%** (earlier, invalid) | Seats' processors and lines; copies slower than the lids |

When ten laptops lose power and eight return, all 30 buckets answer after 5 s.

## Checks

`-guards` passed on `7cf4c0fd`, and in CI on `7b82bcaf`. Of 400 fresh seeds of `TestSeeds` from 90001, on `7b82bcaf`, at least 269 ended and none failed before the run had to be stopped. No spin model changed.

## An odd number of seats only by day

The rule now ends at dusk. `nightmodel -odds 300 -tireless 0.33` gave 84.6% before and after, which showed a fault in the model: it put laptops to sleep without telling the planner that it was night.
With that mended, 86.3% of partitions serve after a reboot at night, against 84.6%. A quarter lost stops 2.1%, against 2.0%. The odds of collusion came out as before.

## Figures as the manual once gave them

These were measured on 0.5, unless they say otherwise or name a later mechanism. A command that begins with `-run` is of `go test ./lab/indexsim -v -timeout 0`, which runs the real servers and clients on a virtual clock.

### A night with the true store

`keyroute-lab run workloads/long-night.json --scale 0.05 --full-store --disks --room --nights 3 --day 40s`, once, on eight cores of an AMD EPYC. That is 40 real laptops, each with 62,500 records of the store.

| On time | Ceiling | By bytes | Refused | Late | Audit |
|---|---|---|---|---|---|
| 99.76% | 100% | 94.6% | 0 | 21, of which 12 were clips | No violation |

An earlier build at twice that size **missed** by far (`quick-bedtime`), and that run has not been repeated.
