Packages: block. Release: 0.3. Status: current.

# A small PUT

## Problem

At a12b2de a small PUT took 520 ms at p50 and 1,110 at p99, against a floor of 209 and 329. It asked three holders for room, waited for
the third, sent the block to one, and that one sent it to a second only once it had all of it.

## Two copies without two transfers in a row

Both ways were built into one binary, 9f1133f, where `KEYROUTE_SMALL_PUT` picks between them. The workload is `evening-peak` with only its previews
and files, a quarter of their objects and three times their PUTs, at `--scale 0.08 --duration 40s --no-faults --set spare=0`. One run each, on four cores
of a shared machine, with about 95 PUTs in each stream, so p99 is the slowest request.

| Way | `add-photo` | `add-file` | `edit-file` | Uplink bytes per object byte |
|---|---|---|---|---|
| Ask all three, then one after the other | 379 / 869 | 352 / 654 | 339 / 669 | 1.32 |
| No question; the holder passes on pieces of 32 KiB as they arrive | 319 / 881 | 265 / 790 | 278 / 690 | 1.32 |
| **No question; the writer sends to two holders** | 263 / 822 | 238 / 564 | 233 / 525 | 1.28 |

Pieces were expected to win, as 140 KB takes 60 ms on a line and sending it twice takes 120. They lost, probably because the two holders must first reach each other, and
the receipt comes back over two hops. Sending twice also takes one copy off the hosts' lines, which bound capacity, and needs no new call.

It would halve a saturated member's line, so it is used only while that line's queue is under 20 ms. Such a write is not refused for a host's
overload unless a question was asked anyway. It costs the hosts only its third copy.

## First contacts

At full size, `cold-peak` still gave 574 / 1,267 ms with this change. Among 600 hosts a random volume's holders are strangers. Two things then changed together: the mesh made first
contacts cheaper, and a gateway's small objects stayed with one volume for 4 MiB, not for 3 s (72b1521). The next full-size run gave 285 / 898 ms for `add-file`, and 301 / 913 for `add-photo`.

**The second change has no gain of its own to show.** With PUTs alone, one every 10 s from each gateway:

| Laptops | A new volume each time | Staying |
|---|---|---|
| 120 | 305 / 733 | 301 / 1,081 |
| 90 | 302 / 617 | 299 / 595 |

Timing the steps among 72 laptops showed why these runs cannot tell: even for a new volume the median choice took 1 ms, so most holders were already directly
reachable. The change stays because the full-size figure was taken with it. A full-size run without `write/recent.go` would settle it.

Choosing among volumes by the quickest paths was not built. It would put most small objects on the 15% of hosts with an open port.

## What is left

p99 at full size is about 900 ms, against a target of 700. It was not broken down there. At small scale a quarter of small PUTs were still sent once and passed on, as they are when the
second holder needs a relay or the line is busy.
