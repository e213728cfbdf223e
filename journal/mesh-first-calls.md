Packages: mesh. Release: 0.3. Status: current.

# A first call in one round trip

## The problem

A gateway calls each of 600 hosts once in a minute or two, and a hole was trusted for 26 s. So most calls went through a door, which is 1.5 round trips.
With no session a large reply waited for proof that the handshake was no replay, which made 2.5, and a door with no session sent the call over the trees.
Small labs hide all of that, since with 60 hosts every hole stays warm. So `BenchmarkFirstCalls` in `lab/meshsim` keeps the full size's gaps, and times the first full packet.

## What was built (f2c5df1)

| Change | Instead of | Why |
|---|---|---|
| Gateways renew holes, paid for by calls | Keeping every hole open | That is 4,000 entries in a router for each laptop. This way a call holds an entry 35 s longer on average, at any size. |
| A renewal is a ping and its answer | One byte, one way | That works only where packets coming in refresh a mapping, and the gateway would never know whether it had. |
| A doubtful hole gets a copy of the call in place of the opener | Measuring each router's timeout | It needs no belief, and the replay window drops the second copy. |
| An admitted peer with no live session gets a whole answer at once | A timestamp in the handshake | A host forgets timestamps when it forgets sessions, so they would add nothing. The answer goes only to an address that the peer stated. |
| The packet rides in the handshake with a cold door | The trees | Two hops for three or four, and none on a host. |

| Mean round trips, and p99, between NATs that can be punched | Before | After |
|---|---|---|
| Each pair every 30 s | 1.23, 3.1 | 1.05, 1.7 |
| Every 100 s, as for reads at full size | 1.44, 3.5 | 1.10, 2.8 |
| Every 1,000 s, as with 4,000 gateways | 2.35, 5.3 | 1.58, 3.8 |

The changes were measured together, so their shares are not known. What is left is the pairs that cannot be punched: at full size a symmetric
gateway's HEAD took 113 ms at p50, and any other's 67 to 70.

## What failed

- An existing test lost one probe in 6,000 twice. First a door that slept swallowed the packet riding in its handshake, so that now goes over the trees at the first retry.
  Then an answer overtook the handshake's own reply, so a few such packets are now kept.
- Half as many pings in a transfer's first 100 ms would save wake-ups. But a process that is short of CPU sends in bursts, and then filled 44% of its line. Removed.
- Asking every seat also asks the sleepers, and each call set off lookups and wandering packets: 1.55 million forwarded in 240 s at full size. With presence's word limiting the search (4d49fa6), the next
  run forwarded 0.22 million in 150 s.
- Headers stay as they were. A shorter call id saves 0.3% of a packet, and lets a restarted caller collide with a remembered answer.

## Routers that remap

Behind a Linux router without an input filter, an opener that arrives first spoils the hole for 30 s. The lab's new kind of NAT passes the same test as the kernel's.

| Option | Why, or why not |
|---|---|
| A short TTL on openers | It has to guess the number of hops, which a carrier's NAT changes. Not built. |
| Time every opener | A late timer would lose first answers on every ordinary router, and no hole could be guessed at. Not built. |
| Time it for routers that say they remap (kept) | One round trip to the door after the call, the opener is too late to arrive first and early enough to let the answer in. That holds for any distances. |

Waiting for peers to notice another port found only two thirds of such routers, so a node now provokes it. Then an eighth of calls were still slow: gateways had fetched locators before
the verdict. A locator now says that the test is under way. The last few were pairs who each took the other's word for a hole, and now give that up at the first doubt.

`remapping-nats`, one run each: 78.06% on time before, and 99.34% with f2c5df1. [The figures](mesh-earlier-figures.md#figures-as-the-manual-once-gave-them) have today's.
