# Every member online: what a rare request costs

## The question for many machines

With 4,000 members a preview took 244 ms, and 150 with 400. Where does the difference go, which homes are worst, and what do thousands of devices add to the work of closing lids?

One machine cannot say. With 64 laptops and 128 devices, under 1% of calls met a host for the first time, and 150 homes, which 19 seats need, could not even be founded on four cores.
The full size is 4,600 processes and about 70 busy cores, with far more while it loads, so it takes 20 machines of eight.
