Packages: s3, object. Release: 0.5. Status: current.

# One way in for a request

A PUT's body passed nine gates in seven packages. Four values in its context carried arguments down: its place on the line, whether it was a retry, its client's clock,
and a function that asked whether the client had hung up. Five callbacks led back up, and eight tests of `User-Agent` lay in four files. None of the cases could go, as each was
a real client's. So this change moves code, and keeps every rule and number.

| Was | Is |
|---|---|
| `flow`, `s3/retries`, three channels in the handler, and its timer | `admit`: one `Queue`, and one `Request` that passes each wait in turn |
| The gate ran the operation through a callback | The handler loops over `Enter` and `Exit`. |
| The line ran a write's checks for an outage | It signals `Doubts`, and the write answers with `Refuse`. |
| A function in the context asked the HTTP side about the client | `admit.Client` is data: a socket and two clocks. |
| Tests of `User-Agent` | One table in `s3/client` |
| Connections, bodies and signs of life, in `s3` | `s3/conn` |

**How the request reaches `object`.** An options argument on each method was the plan. But a request's standing is needed wherever a stamp is reserved or calls fan out,
which is most of the package, so nearly every function would have gained a parameter beside its context. Instead `Gateway.For(Caller)` gives a view of the gateway that works
for one request, and a `Bucket` is such a view of its shared state. The cost is one rule: what outlives a request must not keep its view. The cache of buckets holds only state,
and listings work for the gateway itself.

`For` is not a method of `Store`. A wrapper that embeds a `Store` would then hand out the store within, and quietly lose its own rules.

**Buckets left `object`** in the same way. Policies, keys, sharing, eras, the catalog and the reading and writing of single records are package `bucket`, and the policy's type is private to it.
`object` asks it questions, such as `SeemsWritable`, where it used to read the policy's fields. Their tests stay in `object`, as each goes through objects to see what a policy allows.

What still runs a caller's code from below is the data itself: the body's reader with its checks, the writer of an answer, and the range that a read wants of a version.
