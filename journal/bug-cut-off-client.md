Packages: s3. Release: 0.4. Status: current.

# A write whose client was cut off replaced that client's next one

**Fixed in 0.6 for a client that reaches the gateway directly, and in 0.7 behind a proxy or a tunnel.** What no rule can tell is [a limit](../docs/limits.md#late-request).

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

## The first rule of 0.7, since replaced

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

## One rule

The first rule compared two clients' dates, and needed a special case for each way in which those could differ. [Six were left](one-commit-checked.md). But every record already has the time at which the seats took it, and that only rises along a name.
So a relayed write now needs a stamp that was reserved within two seconds of its signed date. With any other stamp it is a swap, and replaces only a record that was taken before that date.
A third write, another address, a clock that steps back and a write by the page need no case of their own. Records no longer note their senders.

A plain write reserves its stamp as it arrives. If it is overtaken, it is stored under that stamp, as the older. Seats date no policy, so a policy notes when its bucket was last made, deleted or configured.
A fast clock can date a request after the record that followed it, so such a date is noted in the summary until it has passed.

| Considered | Why not |
|---|---|
| The rule for every client, since a tunnel need not declare itself | A direct client whose clock is three seconds off would have racing writes refused. |
| No two seconds of grace | Racing writes, and a client's own next write in one second, would get 400. |
| Hold each answer until its second has ended | It seemed to end the case of one second. But the late request can arrive during the hold, and nothing then says which of the two was given up. |
| Acknowledge a late write as the older | It looks like a write from a slow clock that began after the other had ended, which would then be lost. |
| Refuse a slow clock's write over any newer record | A client behind a proxy must be able to replace what a program on the gateway's own machine has just written, though its clock is ten minutes slow. So a gateway remembers the last 8,192 records of names that only its direct clients have written. |
| Ask for the request again, and take the retry as proof that the client waits | The retry can be late too. |

**Cost.** A relayed plain write takes two rounds, as a direct one does, and three if it lasts over two seconds. Records are about 15 bytes shorter.
A relayed client whose clock is over two seconds fast can replace little, and one that is slow cannot replace its own writes for that long. The first rule let both do so.
The first rule also refused a request that was under two seconds late at another gateway. That was the price of its 400s for racing writes, and is now a part of the limit.

**Tests.** All of `relayed_test.go` in `internal/s3`.

## A repeated part

A part had no ID, so its repeat could get 503 for a full quota or a missing source, or replace a later part. It now has one, and is looked for first.
Seats keep no part that has been replaced or freed, so such a repeat gets 503. The test also found that a copied part whose commit failed crashed the gateway.

**Tests.** `TestARepeatIsNeitherRefusedNorMadeAgain`, `TestARepeatedPartIsNotStoredAgainOrCalledRefused`.
