Packages: check. Release: 0.7. Status: replaced by [the one checker](one-checker.md).

# The witness: figures

The witness has since been [merged into the checker](one-checker.md). [Its third round](witness-third-round.md) has every run, the failed ones too, and each scene's figures.
These figures are of one whole check, **recorded in `c3b0e3f6`, and so not of the present code**. It found no broken promise, but it missed bugs that were found later. A seed does not fix the timing.
The journal has [later runs](witness-fourth-round.md) of `check.sh`, and [Promises](../docs/promises.md) says how the present code is checked.

The parts of `check.sh` ran with seeds 100 and 101, up to eight at once on one AMD EPYC VM and its one disk. Each had four cores, or eight for parts 4 and 12.

| Run | Requests | Outcome |
|---|---|---|
| Parts 0-5: pauses, kills, cuts, bad disks and nights | 342,880 | Seats agreed within 22 s, and service was back within 23 s. |
| Parts 6 and 7: upgrades from 0.1 and 0.2 | 116,120 | Both within 21 s. |
| Parts 8-10: `access`, also across both upgrades | 168,061 | Upgraded gateways served no forbidden request. |
| Part 11: `growth`, also with seed 202 | 79,231 | No request failed. The slowest small one took 2.1 s. |
| Parts 12 and 13: `long-night` | 124,105 | 80-100% of partitions with records were seen parked. |
| Part 14: buckets beside a sick disk | 32,663 | No request failed. |
| Parts 15-18, and a story of a forced rescue | 109,993 | A quota of 300 MB took 311 and 323. Lost and expelled laptops' blocks had three homes within 49 s. |
| `watch`, through power losses of VMs | 98,444 | Seven requests were refused. |
| `evening-peak.json --hot 150 --seed 2300`, 23 scenes on twelve VMs | 2,497,542 | Seats agreed within 25 s, and service was back within 27 s. |

Faults cost requests. At full size `storm` left 98% of them answered, `tangle` 83%, `night` 77%, `power-cut` 73% and `bad-night` 50%. The busiest machine's processors were 81-94% busy then.

At full size, a stalled, dead or read-only disk failed no request, but for seven `SlowDown` answers. `status` named it, and its blocks had three other homes within 50 s.
The slowest small request in those scenes took 1.0 to 3.0 s, so the witness does not show the aim of one second. [Volumes](volumes-sick-disks.md#figures-as-the-manual-once-gave-them) compares such waits with a sound disk's.

Third copies can lag after other faults. From `empty-disk` to the end of one such run, 7 to 43 blocks in tens of thousands were in only two homes. The reason is not known.
