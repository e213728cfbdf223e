# A write whose client was cut off replaced that client's next one

**Fixed in 0.6 for a client that reaches the gateway directly, and in part in 0.7 behind a proxy or a tunnel.** [The rest is open](../docs/known-issues.md#cut-off-client), as [the proof of a limit failed](one-commit-checked.md).

**Found** by a model reviewer of the manual, after the fix of [abandoned-request](bug-abandoned-request.md). It was then shown on real processes, with the client in a network namespace of its own, in two ways.

- The gateway has the request, but reaches no laptop. The client is cut off, gives up, and stores the key through another gateway. The laptops return, and the first write replaces the second.
- Only the client's link is cut, just as it sends. It gives up and writes elsewhere. Its system delivers the old request later, and the packet that closes the connection is lost.

**Cause.** A stamp is safe only if the client was still waiting when it was reserved. The gateway took silence for that.

**Fix.** After each reservation, the gateway sends a client on another machine one byte, and uses the stamp only once that is acknowledged. A system answers data for a closed connection with a reset, so the acknowledgement proves that the client had not given up.
The bytes come from the TLS records of `HTTP/1.`, with which every answer begins. So clients that take no interim answer can be asked too.
At first [a long batch used those bytes up](bug-remote-batch-runs-out-of-probes.md).

| Considered | Why not |
|---|---|
| Note the key's stamp when the request arrives | A gateway that is cut off from everybody reads it after the later write. |
| Ask only if the request is over 2 s old | In the second way it is brand new. |
| A TCP keepalive | A system acknowledges one even after its program has closed the connection. |
| A whole `100 Continue` | Simple clients take it for the final answer. |

**Cost.** A write from another machine takes one more round trip to the client, plus the delay of its acknowledgement, which is about 40 ms on Linux. It gets 503 if the client is out of reach for 10 s.
The code for macOS and Windows has been compiled but not run. Windows needs version 1703 or later for such writes.

**What 0.6 left open.** A proxy acknowledges bytes itself, and passes on nothing of a client that is cut off from it. So the gateway sees the same packets whether that client waits or has gone, and a tunnel cannot even be told from a local client.
It could only refuse every such write. A phone's uploads to the page are not checked either.

**Tests.** `TestARequestWhoseClientWasCutOffReplacesNoLaterWrite` cuts a real link. It replaces a test without a socket, which a false fix would have passed.
`TestEveryOperationWorksFromAnotherMachine` and `TestAClientThatIsAskedManyTimesGetsItsWholeAnswer` guard the answers. `TestARequestWhoseClientWasCutOffFromAProxyReplacesNoLaterWrite` is for a proxy.

## In 0.7

No relay can alter the date that a client has signed, and both of its writes have that from one clock. So each object's record notes the second in which its request was signed, and where that came from.
A relayed write is a compare-and-swap, and is refused unless it was signed after the record that it replaces. The refusal is held for a second, so that a retry is.

| Considered | Why not |
|---|---|
| Refuse every relayed write whose date is not higher | A client with a slow clock could overwrite nothing for minutes, and of the writes that race through one proxy only one a second would succeed. So one gateway compares only the dates of one address, or of a request that overtook, and lets equal ones pass. |
| Keep the highest date in the summary, where blind writes can carry it on | It lengthens every listing, and two blind writes can share a parent, so it is not enough. |
| Answer 200, and count the late write as made before the other | Only a write that overlapped the other may be ordered so. No clock proves that, and a wrong guess loses an acknowledged write. |
| Refuse with 503 | That says that it may have taken effect. `RequestTimeout` says that it has not, and clients retry it too. |
| A second port for tunnels | A region needs no setting on the gateway, and is signed. |
| Links through a proxy may only create | A link that was made after the last write is safe by the same rule. |

**Cost.** About 15 sealed bytes in each object's record. A relayed write takes one more round, and waits for its key's other swaps. Relayed writes that race across gateways, or across the end of a second, can be asked to come again.
The page's writes from a phone are all conditional on what it has seen, and need no such rule.

**Tests.** `TestARelayedWriteThatArrivesLateReplacesNoLaterOne`, `TestRelayedWritesThatRaceAtOneGatewayAllSucceed`, `TestARelayedClientWithASlowClockReplacesWhatAnotherHasWrittenThere`.
