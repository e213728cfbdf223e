Packages: index. Release: 0.1. Status: replaced by [even epochs](even-epochs.md).

# Five moving seats, against three and against a fixed two of three

## Runs

Three builds from one commit: five moving seats (2eff677), three moving seats (8592ae1) and a fixed two of three (17de81e).
Each ran `keyroute-lab run workloads/evening-peak.json --scale 0.12 --seed S` alone on an 8-core machine: 72 laptops, 180 requests a second.
"At once" is the same file with `over_s` 0 for `lids_close`, and `--duration 90s`. All twelve runs were valid, with no violation.

Each cell gives seeds 2300 and 7.

| Lids | Seats | On time | Refused for want of an index quorum | Index traffic, MB |
|---|---|---|---|---|
| Over 180 s | Fixed 2 of 3 | 86.56%, 86.49% | 8,278 and 8,471 of 65,000 | 390, 412 |
| | 3 moving | 99.57%, 99.64% | 0, 0 | 152, 150 |
| | 5 moving | 99.75%, 99.76% | 0, 0 | 200, 201 |
| At once | Fixed 2 of 3 | 81.54%, 78.00% | 2,625 and 3,283 of 16,000 | 144, 167 |
| | 3 moving | 81.63%, 78.55% | 2,613 and 3,297 | 141, 163 |
| | 5 moving | 93.29%, 95.17% | 937 and 556 | 140, 129 |

## Reading them

- Moving is what matters when lids close gradually. The gap between three and five there is not the index's: it is in objects whose copies
  all slept (253 and 201 against 138 and 128), which depends on the volumes that the writers happened to pick.
- When lids close together nothing can move, and three moving seats are three fixed ones. Five lost far fewer requests, but these two draws were
  kind: arithmetic gives 16% of partitions against 22%, and a few buckets carry most requests.
- Five seats cost a third more index traffic, 0.5% of all bytes sent.
- I expected fixed seats to be the cheapest. They send twice as much, probably because a request to a stuck partition calls its sleepers for 10 s.

## Choice

Five. Three would pass evening-peak at this size, but one sleeping seat then leaves no spare while it is replaced, and a power cut needs
every disk back. Five are not immune: with lids closing 4 to 6 times as fast as in evening-peak, two of three runs had requests refused by a partition that
had lost three seats (0.08% and 0.15% of all requests). The full-size run at the real pace had none.
