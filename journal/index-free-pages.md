Packages: index. Release: 0.5. Status: current.

# A commit costs what it changes, and the file shrinks

**The problem.** Every commit wrote the whole list of free pages, and retired the old one. After a large deletion each write was ten to thirty times as dear, for good.
One open reader kept every retired page, lists included, so the file grew faster and faster. It never shrank. A model reviewer and a model tester found these.

## Options

Only the last was built. The others' costs are worked out, for a file of 1.4 GB.

| Free pages as | A small commit adds | Why not |
|---|---|---|
| Nothing: walk the branches at each start | 0 | 6,000 seeks, or a minute on a spinning disk |
| Ranges in a table of the tree | A path or two | Writing the table frees and takes pages, so it must be repeated until it settles |
| A bitmap in pages, of which only changed ones are written | Up to 8 pages | Freed pages lie all over the file, so most of its 11 pages change |
| **A log of changes, started afresh once it has doubled** | 1 page, and up to 1 more on average | |

The log leaves its own pages out, and whoever reads it subtracts them. That is what spares it the table's repetition.

A reader now holds only the pages that its commit had. For that the writer remembers which commit wrote a page, while an older reader exists.

To shrink, the file could have been rewritten as mending does. That stops writes for minutes, needs room for a copy, and gives the file a new birth, which looks like a restore.
Instead a sweep goes through each table in order of keys, and changes the pages that lie near the end. Commits take the lowest free pages, and cut free ones off the end.
Each step is an ordinary commit, so the model test with its failures and power cuts covers it: 400 seeds held. A node of several pages may find no run low in the file at first, and then takes a second sweep.

## Figures

Records of 250 bytes of detail, copied in order, and then 1,000 lone writes. One core and a shared virtual disk, in two runs of each. Bytes were the same in both, unless a range is given.

| | Before | After |
|---|---|---|
| A write beside 400,000 records | 44 KiB | 44 KiB |
| After those are dropped | 492 KiB | 40 KiB |
| Written to drop them | 411 MiB | 68 MiB |
| The file of 226 MiB then | 226 MiB | 1 MiB |
| A write after half of 2 million are dropped | 1,180 KiB | 82 to 104 KiB beside the sweep, then 45 |
| Writes a second then | 147 to 180 | 369 to 531 |
| Written to drop them | 2,338 MiB | 212 to 227 MiB, and 190 more for the sweep |
| The file of 1,132 MiB, 45 s later | 1,135 MiB | 656 to 689 MiB |
| A file of 22 MiB after 2,000 writes beside one reader | 844 MiB | 23 MiB |

The new code first seemed a third slower with nothing free, but it had run beside other tests. In turns on idle cores, twelve samples each, it made 844 to 1,306 writes a second
against 934 to 1,373, with medians of 1,100 and 1,215. In memory the medians were 7,900 and 8,400. So it may be up to a tenth slower, which these runs cannot tell from noise.

## One format

Format 4 differs from 3 only in that log. So the first commit of a start upgrades the file, in its free pages. A commit of its own for that would have been wrong:
a restored backup is told by its count of commits, and one that was a single commit behind would have passed.

Release 0.4 used a file of format 2 where it lay if the disk was full, so every read allowed for pages without checksums. That is gone, and such a file waits for room, unchanged, as format 1 always did.
A sweep could have converted it in place, but the live path would then have had to accept those pages again. Spare copies are now deleted to make that room.
