Packages: rpc. Release: 0.1. Status: current.

# QUIC, or trains on the mesh's own sessions

## The problem

A gateway fetches a 140 KB preview from a laptop it has never spoken to, within 1.1 s that must also cover the index.
It also uploads 64 MB in 30 s on a line that allows 28. A library that does both would save about 2,500 lines.

## What was built

Both ran on the same mesh, in `lab/transfer`: one process per home, 20/100 Mbit/s, 45 ms apart, 3 ms of jitter, 0.1%
loss at each end. Bulk runs had a second of buffer.

- **QUIC** (commit 2208199, `TRANSFER_QUIC=1`): quic-go 0.67 over mesh datagrams, a connection per peer and a stream per
  call. It had X25519 only, no certificate check, the largest packets and large flow-control windows. It needs
  1,200-byte packets, so it waits for a punched or relayed path.
- **Trains** (`internal/rpc`): the request rides in the mesh's handshake, the reply starts at the uplink's known rate,
  and one acknowledgement answers 8 ms of packets.

| | QUIC | Trains |
|---|---|---|
| Cold 500 bytes, p50 / p90 | 233 / 305 ms | 149 / 178 ms |
| Cold 140 KB, p50 / p90 | 356 / 387 ms | 234 / 287 ms |
| The same peer again, p50 | 111 ms | 110 ms |
| 64 MB up, three runs | 28.4, 30.0, 28.4 s | 27.2, 27.2, 27.2 s |
| Its queue, p95 | 30-32 ms | 19-22 ms |
| Its CPU, sender + receivers | 2.9-3.1 + 4.8-5.2 s | 1.3-1.6 + 1.2-1.4 s |
| 64 MB down from three, three runs | 24.9, 24.6, 24.7 s | 10.0, 9.5, 9.5 s |
| Uplink bytes per byte | 1.094 | 1.07 |

## Why trains

The cold read is a third shorter, and the CPU a third. The download was the surprise: three QUIC senders reached 7 Mbit/s
each with empty queues, which is what halving on a random loss of 0.2% gives. The same loss is why its upload kept a short
queue; on a clean line nothing would stop it filling the buffer, though that was not run. quic-go has no way to plug in
another controller, to share one across connections, or to order classes across peers.

The comparison is a little unfair to QUIC. It was encrypted twice, and sent one packet per call into the mesh, without
batching. On a bare socket it would use less CPU, but would need its own hole punching, relays and admission. Neither
changes the round trips or the response to loss.

## What I guessed wrong

- I expected QUIC's cold read to be near the 0.75 s of the first estimate. It was half that, because the mesh punches
  within its handshake.
- The plan was a transfer driven by the receiver. The scarce line is the sender's, and only the sender sees all that wants
  it, so the sender paces. The receiver only hands out credit, which matters when many senders converge.

QUIC was removed in c04e5f1.
