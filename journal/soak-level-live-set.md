Packages: lab. Release: 0.4. Status: current.

# A soak that can tell live data from garbage

**Problem.** In the [first soak](old-against-new-full-size.md#the-soak) memory rose 1% a day and disk 1-9%, and nothing showed why. `edit-file` drew from the
preloaded keys, deleted or not, so it brought keys back and the live set could grow.

**Change.** b8f3f09 has `edit-file` draw from live keys, at the same rate, and adds a seventh day. Only a level live set lets anyone judge whether the rest levels off.
Figures from before it are not comparable. The report now has each day's mean of live data and keys, heap and memory by role, disk by kind, and records at former seats.

## Three runs

All are `--scale 0.06 --set timers.generation=40s` on four cores: 36 laptops and 24 gateways. Live data stayed between 341 and 355 MB in all.

| Code | Days | Result |
|---|---|---|
| cabdba9 | 10 minutes | **The second morning never ended.** Every laptop was awake, the cores were full, and nearly all requests failed until the next night. |
| With a window on a host's own work (bdc71a5) | 10 minutes | The same on the third morning. |
| 37a323f, where a step ends with its caller | 6 minutes | Three mornings passed, with the cores at most 87% busy in the lines read. |

Each collapse had 39,000 goroutines, against 3,600 on a sound evening. In the first, 70% of those sampled were steps of seat changes that waited for a hearing after
their callers had given up. The third run had shorter days, so it does not prove the cure.

Totals on the sound evenings:

| | Second run, 600 s | 1,200 s | Third run, 300 s | 600 s |
|---|---|---|---|---|
| Live heap of laptops, MB | 232 | 232 | 205 | 217 |
| Memory of laptops, MB | 1,713 | 1,779 | 1,613 | 1,642 |
| Live heap of gateways, MB | 196 | 213 | 183 | 193 |
| Open files | 1,106 | 1,112 | 1,093 | 1,089 |
| Blocks, MB | 1,822 | 2,102 | 1,405 | 1,727 |
| Spare copies, MB | 272 | 264 | 262 | 270 |
| Index files, MB | 93 | 126 | 68 | 78 |
| Records, and of those at former seats | 26,073; 17,214 | 37,572; 27,956 | 19,005; 10,001 | 24,885; 15,776 |

- **Heap.** Between the second run's first two evenings, profiles show a laptop gain about half a megabyte, and a gateway nothing. The largest parts were rankings and decoded
  arrays, probably chains. Both are kept for each of 1,024 partitions. No leak was found.
- **Records** grew only at former seats: 8,859 and 9,616 were at present ones. Former seats keep copies for 20 generations awake, which no run was long enough to pass.
- **Index files** held more in partitions' states than in records, on the three hosts looked at. A state was 1.5 KB at the median, and 7.5 KB at most.
- **Blocks** beyond 1,050 MB are garbage or surplus copies. The collector rests 3 s after each partition whatever the timers say, so garbage lives longer here than the compression suggests.

The third run was valid, with no violation. Its three daily means were 201, 217 and 230 MB for the laptops' live heap, 191, 198 and 206 for the gateways', and 1,310, 1,732
and 1,922 for blocks. The gateways' rise is not explained. Spare copies were still pending three minutes after the read-back.

So files and spare copies are level. **That memory, records and disk level off was not shown by these runs**; that took [the whole 70 minutes on eight cores](old-against-new-capacity.md#the-soak).
