Packages: lab. Release: 0.4. Status: replaced by [today's figures](../docs/figures).

# Old against new at full size, in strict turns, up to capacity

[The earlier comparison](old-against-new-full-size.md) had no runs of a12b2de near capacity, and did not strictly alternate. Here each table's rows ran in that order on the same Linux VMs of 8 AMD EPYC cores.
Every run is shown, and none had a violation. The disks were in memory. Only the first new evening was audited, but every reply was checked.
a12b2de runs as one member, which favours it. d4ef32a lacks two small fixes that 4c53470 has. Pairs are p50/p99 in ms, and shares are per cent on time.

## evening-peak, on 9 machines

| Seed | Commit | On time | By bytes | Worst 10 s | Worst home | Preview | HEAD | Small PUT | Clip | Album LIST | Film | Uplink per byte | Host CPU %: mean, most | Host MB: median, most |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | a12b2de | 99.792 | 99.52 | 99.48 | 77.8 | 306/759 | 92/266 | 527/1189 | 650/1443 | 110/383 | 99 | 1.51 | 1.3, 3.7 | 43, 50 |
| 1 | d4ef32a | 99.975 | 99.81 | 99.91 | 99.6 | 146/435 | 69/128 | 274/637 | 453/1109 | 170/370 | 100 | 1.53 | 1.8, 5.7 | 47, 52 |
| 2 | a12b2de | 99.876 | 99.54 | 99.63 | 98.7 | 309/738 | 94/281 | 512/1037 | 649/1380 | 112/396 | 89 | 1.54 | 1.3, 3.4 | 45, 53 |
| 2 | d4ef32a | 99.896 | 99.06 | 99.75 | 94.3 | 148/434 | 69/131 | 277/657 | 464/1144 | 177/376 | 35 | 1.51 | 1.7, 5.2 | 49, 53 |
| 3 | a12b2de | 99.888 | 99.78 | 99.72 | 99.2 | 304/702 | 91/265 | 507/1090 | 636/1310 | 108/360 | 100 | 1.53 | 1.3, 4.2 | 44, 53 |
| 3 | d4ef32a | 99.986 | 99.84 | 99.93 | 99.5 | 145/423 | 67/123 | 268/656 | 464/1026 | 167/342 | 100 | 1.51 | 1.7, 6.4 | 49, 56 |

New's second seed is no better than old's, and worse by bytes. Every copy of part of its one film slept, which cost 461 of its 564 misses.
A clip is a tenth faster than before [the changes to doors and homes](reader-doors-and-homes.md). A preview's p99, HEAD and the uplink have barely moved.

## 6,000 requests a second, on 16 machines

`evening-peak --rate 4.07 --duration 120s`. The lids close three times as fast as in the whole evening, and the warm-up is 7 s.

| Seed | Commit | On time | By bytes | Worst 10 s | Worst home | Preview | HEAD | Small PUT | Clip | Album LIST | Film | Uplink per byte | Host CPU %: mean, most | Host MB: median, most |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | a12b2de | 94.759 | 76.78 | 92.75 | 72.3 | 499/1605 | 141/416 | 1060/4521 | 1652/5562 | 189/1016 | 0 | 1.46 | 3.4, 9.7 | 42, 50 |
| 1 | d4ef32a | 97.610 | 90.82 | 85.90 | 84.7 | 331/2135 | 94/239 | 443/2674 | 1144/6129 | 191/520 | 95 | 1.38 | 3.7, 11.0 | 49, 57 |
| 2 | a12b2de | 95.249 | 77.29 | 93.71 | 76.4 | 482/1582 | 140/436 | 1007/4093 | 1789/5583 | 187/1007 | 0 | 1.47 | 3.4, 9.4 | 42, 50 |
| 2 | d4ef32a | 97.133 | 87.80 | 92.34 | 73.7 | 341/1971 | 95/213 | 465/4310 | 1381/6683 | 189/491 | 43 | 1.41 | 3.6, 11.7 | 48, 57 |
| 3 | a12b2de | 94.961 | 76.45 | 91.61 | 70.3 | 476/1552 | 136/417 | 1007/4030 | 1701/5545 | 181/1140 | 0 | 1.48 | 3.1, 7.6 | 42, 52 |
| 3 | d4ef32a | 97.236 | 86.98 | 90.19 | 74.8 | 328/2025 | 90/183 | 422/3061 | 1470/7164 | 178/446 | 85 | 1.41 | 3.6, 12.6 | 48, 57 |

**Missed**: the aim was 99%, and 95% by bytes. New answers 87 to 91% on time in its first 20 s, while connections and lenders are cold, and 99% in its last.
Old has the better p99 for previews and clips, and the better worst 10 s. It refuses far more, about 17,000 reads against 1,200 on the first seed, where new queues them.
One earlier run, of fbf1a54 on 17 machines, had 98.28% and 91.14%. The bottleneck is still the uplinks, both the hosts' and those of the members' devices that relay.

One run at 5,000 a second (`--rate 3.4`), of 4c53470 on 21 machines, held: 99.77%, and 98.46% by bytes. So the limit is between the two.

## Cold data at 3,400 requests a second, on 13 machines

`cold-peak --rate 2.3 --duration 120s`.

| Seed | Commit | On time | By bytes | Worst 10 s | Worst home | Preview | HEAD | Small PUT | Clip | Album LIST | Film | Uplink per byte | Host CPU %: mean, most | Host MB: median, most |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | a12b2de | 93.086 | 76.99 | 91.42 | 66.8 | 565/1836 | 121/398 | 876/4388 | 1612/4895 | 170/966 | 1 | 1.53 | 2.6, 7.4 | 42, 50 |
| 1 | d4ef32a | 99.780 | 97.95 | 99.49 | 97.7 | 288/801 | 83/153 | 323/839 | 927/3341 | 181/410 | 86 | 1.46 | 2.9, 9.3 | 49, 58 |
| 2 | a12b2de | 93.565 | 78.23 | 91.75 | 63.1 | 554/1850 | 119/432 | 863/3519 | 1567/5757 | 162/1090 | 0 | 1.54 | 2.9, 8.3 | 40, 49 |
| 2 | d4ef32a | 99.771 | 98.23 | 99.53 | 97.6 | 297/850 | 86/169 | 329/1018 | 958/6724 | 177/435 | 86 | 1.48 | 3.4, 10.1 | 49, 60 |
| 3 | a12b2de | 92.740 | 76.31 | 90.38 | 70.1 | 556/1787 | 119/398 | 877/3422 | 1688/4684 | 170/1095 | 29 | 1.54 | 3.2, 7.8 | 42, 50 |
| 3 | d4ef32a | 99.506 | 96.85 | 97.83 | 92.1 | 304/944 | 83/180 | 329/1107 | 987/3703 | 169/440 | 38 | 1.46 | 3.5, 9.6 | 49, 60 |

**Met** on every seed. Before the changes to doors and homes, one run had 98.6% and 93.4%.

## cold-peak, on 9 machines

Only new ran. [Old's three seeds](old-against-new-full-size.md#cold-peak) had 98.93 to 99.25%.

| Seed | Commit | On time | By bytes | Worst 10 s | Worst home | Preview | HEAD | Small PUT | Clip | Album LIST | Film | Uplink per byte | Host CPU %: mean, most | Host MB: median, most |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 4c53470 | 99.957 | 99.78 | 99.89 | 99.6 | 148/400 | 69/129 | 277/640 | 476/1216 | 176/374 | 100 | 1.57 | 2.0, 5.3 | 49, 55 |
| 2 | 4c53470 | 99.947 | 99.67 | 99.86 | 99.7 | 149/409 | 70/131 | 277/630 | 489/1264 | 175/384 | 100 | 1.55 | 2.0, 6.1 | 49, 55 |
| 3 | 4c53470 | 99.956 | 99.61 | 99.87 | 99.2 | 147/404 | 67/123 | 270/642 | 474/1143 | 165/339 | 100 | 1.49 | 1.9, 6.3 | 49, 54 |

## 4,000 gateways

`all-members --duration 60s`. Seeds 1 and 3 shared 20 machines, and seed 2 had 21 others.

| Seed | Commit | On time | By bytes | Worst 10 s | Worst home | Preview | HEAD | Small PUT | Clip | Album LIST | Film | Uplink per byte | Host CPU %: mean, most | Host MB: median, most |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | a12b2de, **invalid** | 96.382 | 92.77 | 92.52 | 41.7 | 574/1827 | 196/948 | 727/4782 | 1137/12234 | 255/1181 | 100 | 2.19 | 4.2, 13.7 | 46, 65 |
| 1 | 4c53470 | 99.756 | 99.32 | 99.19 | 68.0 | 244/754 | 95/222 | 316/1212 | 554/1909 | 242/516 | 100 | 1.85 | 4.4, 11.7 | 60, 76 |
| 2 | a12b2de | 97.265 | 95.45 | 94.05 | 51.7 | 572/1396 | 205/848 | 696/1741 | 1005/2151 | 275/1171 | 82 | 2.15 | 4.0, 13.9 | 46, 61 |
| 2 | 4c53470 | 99.901 | 99.81 | 99.74 | 63.2 | 241/673 | 95/198 | 319/872 | 562/1181 | 244/476 | 100 | 1.78 | 4.2, 13.4 | 60, 73 |
| 3 | a12b2de | 93.512 | 90.18 | 84.36 | 45.5 | 639/2099 | 233/1186 | 763/3446 | 1113/4102 | 332/1556 | 69 | 2.23 | 4.4, 20.3 | 46, 58 |

**Missed**: the aim was 5% of a core and 60 MB. Both builds use more processor time than in longer runs, as all lids close in 30 s and most connections are new.
New is on time far more often, and its largest host is 10 to 12 MB larger. It has 4,000 members and 364,000 records of shared buckets, where old has one member.
Old's first run had a machine at 99% of its processors. New's third was stopped before its measurement: spare copies were still being made after three minutes, for a reason that is not known.

## The soak

`soak --scale 0.1` of d4ef32a, with [its level live set](soak-level-live-set.md), ran for seven days in 70 minutes. It was valid, with no violation, and every morning recovered.
[The figures](peak-earlier-figures.md#a-soak) have the daily means. Blocks, files and the laptops' memory levelled off. The gateways' heap still gains 15 MB a day among 40, which is not explained.
Records at present seats levelled off. Those at former seats still rise; they are kept for 20 generations awake.
A third of all requests were refused, nearly all at night. With generations of 40 s every laptop claims that it never sleeps, so the true few are not believed, and partitions park.
