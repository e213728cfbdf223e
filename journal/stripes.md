Packages: block, repair. Release: 0.7. Status: current.

# Stripes: a job on one group, with rows that hosts make

## The problem

A member waits for a whole job. With 30% asleep, a third of albums could be read whole, as each needed about 1,500 unrelated stripes of parity.
[At full size](where-the-time-goes.md), large reads were 2% of the requests and two fifths of the misses, as each waited for one to three uplinks. [The manual](../docs/contributors/stripes.md) has the design.

## Old against new

Each run has 80 laptops in 30 homes, on 11 of 32 AMD EPYC cores: `--scale 0.1 --duration 150s --disks --no-audit --settle 60s`. The three workloads ran side by side, so all are retimed, and have few large requests.

| | Parity across objects | Stripes |
|---|---|---|
| `town-evening`: on time, %; by bytes | 99.90; 98.59 | 99.73; 99.69, and then 99.99; 99.98 |
| An original, p50 / p99 in ms; on time | 836 / 3,885; 94.3% | 516 / 1,533 and 565 / 1,413; 100% |
| 1 MiB of a clip | 399 / 1,014; 94.1% | 338 / 1,145 and 368 / 980; 99.7 and 100% |
| A preview | 171 / 545 | 172 / 638 and 178 / 598 |
| Previews unreadable with 30% asleep, by the audit | 0.0007% | 0.07 to 0.08% |
| Spare copies and parity or rows, for each byte | 0.71 | 1.07 |
| `restore-evening`: a restore's p50; films with no stall; requests on time | 13.4 s; 4 of 5; 99.98% | 5.8 s; 5 of 5; 99.89% |
| `long-night --known-habits`: on time; by bytes; originals | 99.80; 97.91; 24 of 27 (cut short, so invalid) | 99.85; 94.93; 28 of 28 |
| A gateway's most MB | 75 to 98 | 110 to 127 |

Stripes were kept. Large reads are on time, and restores twice as fast. But the two did not have the same disk, as a quarter of the lab's store is small objects, and rows come on top of their copies.

- The first evening had 79 late previews within 10 s. That did not repeat, and its cause is unknown.
- The night's misses by bytes were one late pack, and four reads of a group with too many dark volumes. Three nights of habit move no data, and a stripe could not steer. Buckets now prefer the own groups with few such volumes. That was not measured again.
- **Previews lost their parity.** At the true density they get five copies in its place. In the lab's stores they get three, and are a hundred times as often dark.

## The full store, modelled

`keyroute-lab jobs`, in percent that finish: with 30% asleep; at night with 3% astray; in a power cut. The old model was given 13% more members for its 85%.

| | 75% full, before | After | 85% full, before | After |
|---|---|---|---|---|
| A preview | 99.999; 99.84 | 99.983; 99.47; 99.6 | 99.93; 99.4 | 99.93; 99.4; 98.9 |
| A photo | 99.75; 97.6; 91 | 99.97; 98.3; 93 | 95.9; 93; 78 | 96.9; 72; 63 |
| A film | 98.0; 88.8; 60 | The same | 83; 79; 42 | The same |
| An album | 31; 0.3; 0 | 99.92; 96.6; 88 | 0 | 95.0; 68; 54 |
| A restore | 99.0; 94.2; 78 | 99.89; 95.5; 88 | 91; 89; 65 | 94.9; 67; 53 |

Full disks are worse at night. Other hosts stand in for a full steady holder, where a plain block would choose another volume, and steady laptops have no room for rows.
An album does worse than a film because each sitting finds other bearers awake.

## Choices

None of these alternatives was built.

| Choice | Against | Why |
|---|---|---|
| Dealing chunk by chunk | Slices that are runs of the object | Those stream better, but a dark range would cost 16 times its bytes. Dealing four at a time would make a short stripe's rows up to 94% of it. |
| Any bearer keeps any row | A place for each row | Sleepers would delay rows, and each change of the roster would move them. |
| The manifest lies in the next group | Coding the headers into the rows | A clone has new headers, so its writer could not sign its rows unread. |
| Up to 40 rows on empty disks | Spare copies of slices | By arithmetic, with two thirds asleep, 2.5 bytes of rows do what ten copies would. |
| Rows are made again in twos | At once, or in threes | One row costs 17 times its bytes. The model sends 23 GB a home in a month for rows and spare copies, against 109. |
| Own volumes stay under 20 homes | Deleting them | A small cooperative's restore has nothing else. |

## Speed

`keyroute-lab run workloads/fast-line.json` has 90 laptops. Each row is one run on 10 or 11 cores, in seconds. The aims are 45, 57 and 29.

| Build | 2 GB down | With 30% asleep | 300 MB up |
|---|---|---|---|
| A much-read stripe gets spare copies | 60; 47 | 61; 63 | 56 |
| The same, with twice the bands on their way | 62 | 57 | 40 |
| No spare copies of stripes | 46.6 | 65.7 | 59 |
| The same, and nodes have two threads and not one | 40.5 | 54.9 | 48 |
| **No spare copies, and twice the bands**, on one thread | 41.8 | 55.7 | 33.4 |

One download made the film popular, and hosts copied 0.72 of it again meanwhile. That hid the gain of more bands, which were nearly left out.
The gateway spends 16 ms on each MB, a quarter of it on the chunks' signatures, and takes 210 MB of memory. Nothing here changes how uploads are sent, so their spread is unexplained.

Among 30 laptops on four shared cores, real clients moved 300 MB down in 9.6 to 11.8 s, and up in 31 to 35. The earlier figures are 23 to 32, and 35 to 40.

## Wrong guesses

- Own groups were thought to need no change of the quota's rules. But a host allowed more only at four times its part, and 48 hosts each need less. A group then took a fraction of a quota.
- A survey first subtracted the silent bearers from the rows that it wanted. Where room and not that number was the limit, a nap made five rows again.
- A reader kept one row of each number, so a liar could shadow a good one.
- A stripe's memory was taken before its body had leave to be sent, so the waiting could stop those that they waited for.
- `first-night --duration 200s` says little: its lids close so fast that 7% of requests found no quorum. 21 of about 10,000 found every copy asleep, with 3.4 spare bytes and no setting.
