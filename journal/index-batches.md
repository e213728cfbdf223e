# Index writes in batches

## The problem

DeleteObjects of 5,000 keys took 25 s on a 20 Mbit/s line, and the aim was 3 s. Each write sent every seat a majority's signatures, so its bytes and its checks grew with the square of the seats.

## The options

| Option | Result |
|---|---|
| More single writes at once | 19 s, in an earlier trial. The uplink is then full. |
| Pack single requests into one message | It saves no signature. Not built. |
| Sign the root of a hash tree, and give each write its path | The path is as long as a signature. Not built. |
| **One signature for a list of promises, which the put repeats once** | Built. A write that meets any trouble leaves its batch, so the batch has no rules of its own. |

A caller must ask for batches. A PUT's record is ready only when its blocks are, so it would wait for the others or repeat the list.

## What was measured

`keyroute-lab up workloads/member-lines.json`, with 5,000 objects of 100 bytes, deleted a thousand at a time. All nodes shared four cores of an overloaded machine, so **no time here is valid as a comparison**.

| | DeleteObjects | Bytes that the gateway sent for each key | `undo` of that |
|---|---|---|---|
| Batches, five seats, three times in a row | 9.7, 10.8 and 11.5 s | 3,600 to 3,800 | 29, 46 and 70 s |
| Single writes, a later build with seven seats or more, under far more load | 85 s | 17,600, with repeats | not finished |

Batches on that later build were not timed, as the run used up its time under that load.

## What is left

The aim is missed. In 3 s the line carries 1,500 bytes for each key, and a tombstone with its share of the list is about 450, by estimate. So the gateway could reach three seats.
The seats would have to pass a batch on to each other. `undo` also reads a page of history, seeks its blocks and writes it, one step after the other.
