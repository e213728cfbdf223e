Packages: index. Release: 0.3. Status: current.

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

## Under overload

At 6,000 requests a second on machines that were too few, `7aeadd9` made 9.0 million calls for 720,000 requests, called seats silent 1.24 million times, and never recovered. The bare majority held only until a
round was late, which under load is most rounds. It then asked every seat, reported each as silent, searched for others, and sorted the seats ten times a second.

Under load a late call is now replaced only from the budget for repeats, and silence is taken for lateness until the round's last seconds (`23de572`). In a test with five seats that answer 5 s late, 300 reads made 1,173 calls and no others, where they
had made 1,500 and 14. The first version never searched under load, which would have left a gateway on a bad line refusing for good once its seats had moved.
