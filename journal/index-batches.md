Packages: index. Release: 0.5. Status: current.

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

## Batches unasked, and parcels

In 3 s the line carries 1,500 bytes for each key, and a tombstone with its share of the list is about 450. So the gateway could reach three seats. Three things followed.

| Change | Why this way |
|---|---|
| One seat passes a request on, and the gateway sends the others its hash | Each seat still hears from the gateway and answers it, so no rule of a quorum changes. Hosts' lines are scarcer than members', so only a busy gateway does it. |
| Writes and updates batch by themselves, past a burst of 16 | A PUT waits a quarter of a round trip on average, and up to 50 ms for the others' records. |
| A commit may change 512 pages where it can write them in runs | With 128, commits of 60 ms took about 400 deletes a second. Not measured by itself. |

`go test ./lab/indexsim -run ScaleManyKeys -scale -v -hot-homes 21`, with nine seats, 20 Mbit/s lines and 5,000 empty objects. Each cell is one run: its seconds, and the bytes that the gateway sent for each key.
The last column has commits of 5 ms (`-hot-commit`), and the others of 60 ms, so compare only its bytes.

| | Before | With shared reads and parcels | And batches unasked |
|---|---|---|---|
| PUT, 64 at once | 30.2; 13,400 | 29.9; 11,200 | 17.0; 3,800 |
| HEAD, 128 at once | 13.6; 1,480 | 2.4; 290 | 2.4; 300 |
| DeleteObjects | 16.3; 6,000 | 13.0; 1,590 | 3.4; 1,150 |

`keyroute-lab waits workloads/member-lines.json`, once each, with rclone's wider settings too:

| 5,000 files | Seconds | Aim | Limit |
|---|---|---|---|
| rclone up | 40.1 | 28 | 20.5 |
| A sync with no change | 4.4 | 3 | 0.25 |
| rclone down | 9.8 | 8 | 4.2 |
| DeleteObjects | 7.0, from over 9.7 | 3 | |

## What is left

Every aim is missed. Going up, the gateway sent 64 MB of blocks for 48 MB of files, 10 MB of the snapshot's larger packs, and 12 MB in other calls to the index. Those packs have since gone as parcels too.
Why real deletes take twice as long as simulated ones was not traced, and a million keys were not timed. `undo` also reads a page of history, seeks its blocks and writes it, one step after the other.
