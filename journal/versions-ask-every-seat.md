# How many seats a read asks

**Problem.** A read asked exactly a majority and waited for the slowest of them, with a rationed hedge. HEAD took 88 / 255 ms (p50 / p99), where the lines allow 53 / 112.

Asking more seats and taking the first majority made the hedges and their budget needless. With seven seats, of which a read asked five, HEAD was 74 / 147 ms at full size.
Gateways behind a symmetric NAT had 114 / 170, and the rest about 70 / 125.

One run each, with `cold-peak`'s `browse`, `open-album`, `check-photo`, `check-file` and `add-file` streams at `--scale 0.2 --duration 25s --no-faults`:

| Seats asked, of seven | HEAD | A preview's GET | Index bytes | Uplink per object byte |
|---|---|---|---|---|
| 5, each sending the record | 68 / 138 ms | 164 / 375 ms | 32 MB | 1.26 |
| 7, each sending the record | 59 / 119 ms | 164 / 367 ms | 51 MB | 1.29 |

So a read asks all seven. The record is most of a reply, so only the nearest three now send it; that last step was not measured. Two limits keep the spare calls from
feeding an overload: a host sends at most 64 KiB a second of records for which it is not the lead, and a gateway whose answers take over 500 ms begins with a bare majority.

Not tried: opening direct paths to a bucket's seats, which should help the symmetric gateways.
