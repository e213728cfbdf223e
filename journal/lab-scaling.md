Packages: lab. Release: 0.1. Status: current.

# Scaling the film and the big home

An uplink's load is its laptops times the load per laptop. So a scaled run keeps every home as it is and
changes the counts, then moves homes between groups until the laptop total is right too (within 2% from
scale 0.05 to 1). Shrinking the 13-laptop home would have removed the busiest uplink. Keeping it at every
scale would give it 13 of 30 laptops at 0.05, so it stays while it has a sixth or less: at 0.25, not at 0.1.

The film cannot become a quarter of an object, and at 2 GB it would outweigh the rest of the preload below
scale 0.25. It gets shorter, which no range request notices. Its viewers shrink with the scale while its
holders stay three, so **a scaled run understates hot objects**. `flash-crowd` and the full size test those.
