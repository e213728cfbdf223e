Packages: rpc. Release: 0.1. Status: current.

# Bottlenecks in the transport at evening peak

Runs are `evening-peak` at `--scale 0.1 --duration 40s`. Other layers changed between them, and two runs of one
build differed by half a point, so a score credits no single fix. The causes come from a temporary log of each large
message: how long it waited for a path, for its window, for credit and for the pacer.

## Retries fed on themselves (9eee484, d9b6918)

- **Symptom:** 42% on time, with 410,000 timeouts in 173,000 calls.
- **Cause:** a first contact timed out on a fixed guess, and the estimate ignored repeated calls, so it never learned
  that the neighbourhood had become slow. Each timeout also made the mesh send copies by other ways.
- **Fix:** a reply names the copy that it answers, so every call is measured. Timeouts allow for calls to anyone, double,
  and draw on a budget. Nothing is repeated while the mesh still holds it.
- **After,** with the other layers' retries cut at the same time: 98.99%, and 100% without faults.

## A change of relay looked like congestion (305bfce)

- **Symptom:** relayed uploads ran at 0.85 MB/s on unshaped lines, with a window stuck at 117 KB and no loss.
- **Cause:** the mesh leaves a busy relay for another. The longer way looked like a standing queue.
- **Fix:** the mesh names the way, and each has its own base delay. Trains on the old way are given time to arrive.
- **Wrong guess:** I also blamed reordering for the 6% that relayed replies lost. It stayed at 5%: relays' uplinks
  really overflowed.

## The receiver's credit held back senders for nothing (305bfce, c176e9a)

- **Symptom:** a tenth of relayed replies waited 480 ms or more for credit, though the lab reported no drop on any downlink.
- **Cause:** credit ignored the round trip, and a loss in one sender's own home cut the budget for all.
- **Fix:** credit scales with the round trip, and only losses from three senders at once, at a high rate, cut it.
- **After:** 250 ms at the same load (1.5 times the peak). On time went from 99.20% to 99.50% and 99.73%.

## Siblings' bursts collided (e2f3a5d)

- **Symptom:** at twice the peak, direct replies lost 2.2% of their bytes and took 544 ms at p90.
- **Cause:** each laptop starts a 60 ms burst at the whole line's rate, and hears of the queue afterwards.
- **Fix:** laptops announce their bursts on the LAN and divide the line at once.
- **After:** 0.7% and 400 ms. On time was 98.12, 98.76, 98.88, 99.32 and 99.47% in five runs of earlier builds, and 99.75,
  99.78, 99.82 and 99.86% in four after.

## Not solved: everything over the trees

With `--set punch=false`, 0.1% were on time. Carrying cut windows across changes of route, and cutting them on
silence (57106cd), left it at 0.6% with reads at three tenths of the peak. Routed replies still lost 60% of their bytes,
and index calls drowned with them. Forwarding is not paced, and many flows at their least window still overflow the few
open hosts that the trees lean on. A single routed upload is fine.
