Packages: gateway. Release: 0.6. Status: open.

# A gateway's memory grows slowly

**Open. Found** in [a soak](old-against-new-capacity.md), where forty gateways together gained 15 MB a day.

**What was tried.** Five homes ran as real processes, with generations of 4 s. One gateway's clients kept storing, reading, listing and deleting objects of 2 KB. Its heap was read every 30 s, after a collection.

| Keys | Requests | Heap |
|---|---|---|
| Always new | 39,000 in 4 minutes | It rose from 10 MB to 35 MB. |
| 200, read by HEAD | 36,000 in 5 minutes, with a laptop's restart | It stayed between 4.5 MB and 5.5 MB. |

In the first run, a profile put most of the growth in replies from laptops, in the cache of blocks that keeps those, and in the marks of the latest writes. The cache ends at 32 MB, and the marks at 4 MB.
So the soak probably saw bounded caches fill. It has not been repeated with a profile.

**Test.** None, as no growth beyond those caches showed.
