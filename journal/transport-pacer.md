Packages: rpc. Release: 0.1. Status: current.

# Where the pacer gets its delay from

## The problem

One pacer must fill a 20 Mbit/s uplink with a short queue, beside up to twelve siblings. Most transfers last 60 ms, and
go to a peer never met before. The figures here are from the simulated lines of `internal/rpc`'s tests.

## First: the acknowledgements of the data (0867066)

Each train's acknowledgement gave a one-way delay, and the least over recent peers was taken for the uplink's queue.
It costs no packets, and with one long-lived peer it worked. But a new peer's base delay includes whatever queue it was
met behind. Letting it inherit the device's current estimate did not help: the estimate lags, so each new peer hid a
little more queue than the last.

## Chosen: pings to standing neighbours (887c96b)

Three neighbours, whose base delay is known from quiet times, are pinged in turn ahead of every second train.

| Each 1 MB to a new peer; queue p50 | From acknowledgements | From pings |
|---|---|---|
| One laptop, 1 s of buffer | 79 ms | 16 ms |
| Two siblings | 148 ms | 16 ms |
| Four siblings | 200 ms | 20 ms |
| Live traffic's share against a Reno upload, 250 ms of buffer | 16.0 of 20 Mbit/s | 6.6 |
| Wire overhead | 6.7% | 7.1% |

It also removed the hardest part of the first design, which was to tell a queue on the uplink from one at a relay or at
the receiver. Now whatever a peer's delay has beyond the pings' is that peer's own, and shrinks only its window.

## What else failed

- **Thirteen siblings took each other for a household upload.** Each claimed its floor against a rival, and together they
  held the buffer full and lost 22%. Now an overflow drops the floor to nothing and doubles the wait before the next
  claim. Without LAN announcements, thirteen busy siblings still have episodes of it (3.8% lost); with them, none.
- **The line's rate as a slow average of the share.** It needed many seconds of congestion to unlearn a fast line, and
  under a rival it sank until live traffic had 3.2 Mbit/s. The spread of a train's packets gives the line's rate whoever
  shares it: from 344 to 20.0 Mbit/s after one photo. Taken alone it was too trusting. A busy receiver is late with some
  trains, which kept an upload on an unshaped line near 3 MB/s, so now every train of a sample must be slow.
- **The least delay of a round as a window's signal.** Acknowledgements bunch behind data at a slow relay, so each round
  had one empty moment, and the window grew to 350 ms of queue. The mean gave 38 ms, and spreading a cut window over the
  round trip raised the use of that relay from 70% to 90%.
- **Tuning for bursty siblings.** Five constants were varied over 36 simulated homes. At 70% load, the share of late reads
  stayed between 4.6% and 5.2%. Announcing bursts on the LAN gave 3.1%, and at 45% load 0.17% for 0.40% (e2f3a5d).
  Feedback cannot steer a transfer that is shorter than the feedback's lag.

## Figures as the manual once gave them

`go test -v ./internal/rpc` runs real calls on simulated lines and a virtual clock, so the results are the same on any machine. They were measured on `dad982eb`. Uplinks are 20 Mbit/s unless stated.

| Case | Line used | Queue p50 / p95 |
|---|---|---|
| One laptop, with 50 ms to 1 s of buffer, or 0.2% loss | 99.9% | 15 / 19 ms |
| Beside 10 Mbit/s of steady traffic | 100% | 16 / 32 ms |
| 20 ms of jitter and 1% loss | 99.4% | 18 / 32 ms |
| A 2 Mbit/s line | 99.9% | 29 / 41 ms |
| A 90 Mbit/s line | 99.9% | 10 / 13 ms |
| Thirteen laptops, all busy | 100% | 16 / 21 ms |
| The same, unable to reach each other on the LAN | 99.0%, with 4.5% lost | 54 / 249 ms |
| Sixteen senders into a 50 Mbit/s downlink | 99.8%, with 2.9% lost | 22 / 29 ms |

A laptop that serves only previews finds its line's speed:

| Line, in Mbit/s | 3 | 5 | 10 | 20 | 35 |
|---|---|---|---|---|---|
| Estimate | 3.1 | 5.2 | 11.9 | 21.5 | 34.1 |
| A preview's p50, in ms | 454 | 293 | 173 | 112 | 87 |

`sudo go run ./lab/transfer SCENARIO` (last in 0c706d3d) times transfers between real processes. The journal has [its earlier results](mesh-earlier-figures.md).
