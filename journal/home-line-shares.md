Packages: rpc. Release: 0.3. Status: current.

# Whose line it is, and how fast

## Residents of a large home

A member's 120 KB PUT took seconds in the home with 13 laptops. `big-home` shows it on four cores. Devices divide their line by announcing bursts on the LAN, but a laptop linked
to only two siblings and a member's device to none. So each counted too few senders, and the modem's buffer stayed full.

| `big-home`, one run each | Residents' PUTs on time | p50, p99 | Packets lost in buffers | All requests |
|---|---|---|---|---|
| Before (f2c5df1) | 83.2% | 1,196, 9,587 ms | 19,770 | 98.81% |
| Every device linked, and residents get half (78ec8fe) | 100% | 534, 1,054 ms | 205 | 100% |

Equal parts would give a resident a fourteenth. Half was too little for a backup: in `host-backups`, 82% of 16 MB PUTs and 98.1% of small ones were on time. Small ones waited behind blocks that had
"waited four seconds", a figure that assumed 20 Mbit/s. With 70%, and that wait scaled to the measured rate (6efab90), they were 88% and 99.8%. Others' reads went from 192 to 206 ms at p50.
The late backups that are left are probably two at once in one home, but that was not traced.

## Slow lines

A host learned its line's rate from queues, but a preview ends before any is heard of. The spread of a train gives the rate at once, and was ignored below 20 Mbit/s in case the slow line was the peer's.
Four peers in a row cannot all be that.

| Previews on a simulated line, three laptops | Estimates before | After | p50 before | After |
|---|---|---|---|---|
| 3 Mbit/s | 3.2, 20, 20 | 3.1 to 3.2 | 667 ms | 458 ms |
| 5 Mbit/s | 10, 20, 20 | 5.3 to 5.5 | 417 ms | 296 ms |
| 10 Mbit/s | 13 | 10.7 to 11.1 | 173 ms | 174 ms |

The runs after were longer, and an allowance for jitter was added since. The spread is not used to raise the estimate, as jitter and shapers that allow bursts both flatter it.

Random loss needed no change: `lossy-lines` was 99.95% on time, and all of its 2.7 MB ranges.

## Three seeds

At 906ceda, on idle machines, with the audit and no violation:

| Figure | Seeds 1, 2, 3 |
|---|---|
| `big-home`: residents' PUTs | 100% on time in each; p50 395, 385, 367 ms |
| `big-home`: the worst home | 99.3, 99.4, 100% |
| `host-backups`: small PUTs and 16 MB ones | 100% in each |
| `host-backups`: third copy, p99 | 8.2, 4.2, 5.2 s |
| `lossy-lines`: ranges of 2.7 MB | 100, 99.4, 98.1% |
