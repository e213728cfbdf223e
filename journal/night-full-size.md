# The whole night at full size

## The question for many machines

One machine of 32 cores holds a third of the town, or a tenth with its full store. A tenth has 11 seats and not 19, and four buckets carry half of its requests, so it cannot answer these:

1. With 800 laptops on spinning disks, do `town-evening`, `long-night` and `power-cut` meet 99.97, 99.7 and 98.5%? Do `evening-peak` and `cold-peak` meet 99.99%?
2. Do 19 seats cost the evening its score, and what do they gain in the power cut?

The smallest set that can answer is about 20 machines of 8 cores: 600 laptops with seven seats and no disks needed 11 to 14.

## The true store at a tenth

`long-night --scale 0.1 --full-store --disks --room --nights 3 --day 40s` scored 84.85%, where 0.4 has 71.64%. No read missed for sleeping copies, but 2,191 of 17,155 requests found no quorum.
