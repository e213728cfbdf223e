Packages: rpc. Release: 0.1. Status: current.

# Throttling repair: a fixed rate, or following delay

## The problem

Repair should use 70% of an idle uplink, and leave a household's own upload 80% of its rate.

## What was built

`lab/transfer repair`: one laptop on a 20 Mbit/s line with 250 ms of buffer, for 20 s alone and for 20 s beside a kernel
CUBIC upload, which alone gets 19.3 Mbit/s. The fixed rate is commit c000d79 (`TRANSFER_FIXED_REPAIR=0.2`).

| Throttle | Idle line | Beside the household: repair | Household | Queue p50 (alone: 200 ms) |
|---|---|---|---|---|
| Fixed at a fifth | 4.2 Mbit/s (21%) | 4.2 | 15.3 (79%) | 198 ms |
| Fixed at three quarters | 15.8 (79%) | 14.9 | 4.9 (25%) | 220 ms |
| **Following delay** | 17.3 (87%) | 0.5 | 18.9 (98%) | 142 ms |

No fixed rate meets both needs, and a fixed rate would also have to be divided among a home's laptops and set for each
line. It was removed in c04e5f1. The price of following delay is that a household which uploads all day holds repair from
that home at 24 KB/s. Every volume has holders in other homes.

## Delay alone was not enough beside live reads

Simulated homes of 1 to 5 laptops served previews at 45% of the line, while every laptop had repair to send.

| Repair | Its share of the line | Preview p50 / p99 |
|---|---|---|
| None | | 127 / 448 ms |
| Following delay | 21% | 146 / 530 ms |
| Backing off twice as hard | 15% | 139 / 527 ms |
| Climbing without the multiplicative term | 21% | 146 / 535 ms |
| None, with siblings announcing their bursts | | 121 / 354 ms |
| **Following delay, and waiting for siblings' announcements** | 31% | 126 / 362 ms |

I first tried to tune the back-off. That cannot work: a preview is over in 60 ms, before its queue is heard of. A packet
on the LAN is heard of in 1 ms (e2f3a5d).

## Jitter

With 20 ms of jitter, as on poor Wi-Fi, a fixed threshold of 6 ms left repair 9% of an idle line. The threshold now
rises with the lower quartile of the change between samples, to 22 ms at most. That gave 48% and 76% in two runs that
differed only in a small constant, so it is a cure for starvation and no more. At 7 ms of jitter it is 87%.
