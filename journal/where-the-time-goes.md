# Where the time goes at full size

## The question for many machines

With 800 laptops, the true index of 50 million records, spinning disks and 1 GB of memory each, where does the time of `town-evening` go: processors, disks, lines or waiting?

One machine holds a tenth of that town. Its partitions then have 11 seats and not 19, and four buckets carry half of the requests. The true index takes about 1.5 GB of disk a laptop, so it needs over 50 machines.
