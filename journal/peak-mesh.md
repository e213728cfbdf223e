Packages: mesh. Release: 0.1. Status: current.

# Bottlenecks in the mesh

All figures are single runs on one or two 8-core machines. Other layers changed between rows, so only figures within a row compare.

| Symptom | Cause | Fix | Before | After |
|---|---|---|---|---|
| First lab run: 2 million forwards, 1.5 million tail drops | Once a queue passed 100 ms, each timeout sent another copy, at every hop | Second copies limited to a tenth of first ones; a peer that is late but heard is slow, not dead (0d4a37f). Other layers did the same. | 42% on time | 99.4% |
| Symmetric gateways made most of the misses at 2.3 times the rate (scale 0.2) | A relay said it was busy only once a transfer had begun | Load stamped on every relayed packet; the pair moves between transfers | 99.26% | 99.42% |
| The same | Too few relays | Address-restricted gateways relay too (8bddf46) | 99.42% | 99.50% |
| `hard-nats` at scale 0.7: index calls fail | Relayed bulk data filled the relays' lines | Shed it while the queue stands (de6b9d0) | 26% | 43% |
| `punch=false` at 0.3 times the read rate, scale 0.1 | The same, at forwarders | The same | 1.5% | 22.6% |
| 30 s of CPU starvation (400 busy loops, scale 0.12): still collapsed 35 s later | Late nodes dropped links, restarted handshakes before the answers came, and decrypted every copy of an Init | Keep links while ticks are late; reuse an Init for 30 s; know copies by sight (0ca1441) | 21.8% | 37.5%, and normal again after 25 s |
| Gateways ready after 14-19 s | Pacing changed paths also paced the first ones | Starting and rootless nodes go out of turn | 13 s to one root a tree, simulated | 4 s |

Shedding cost nothing at 2.3 times the rate: 99.84% without, 99.90% with.

## What did not work

- Shedding long transfers before short ones (3d53995) gave 41.9% against 42.8%, and was removed.
- Both overloaded cases still miss most reads. They offer more than the relays carry, and every read gets a slow share
  instead of some being refused at once. That needs admission control above the mesh.
