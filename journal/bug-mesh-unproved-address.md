Packages: mesh. Release: 0.6. Status: current.

# A peer could turn its traffic on an address that it did not own

**Fixed.** **Found by** a model reviewer of the manual, which admitted it.

**Cause.** An authentic packet moves its peer's path to wherever it came from. A peer can forge that source, or state any address in its locator or in a punch. The probe proved nothing, as its nonce is the time.

**Fix.** All three end in the one function that sends to a peer's address. That now counts the bytes for addresses that are not proved, and sends a ping with a random nonce, which every release repeats.

| Design | Verdict |
|---|---|
| Three times what came from there, as in QUIC | A new hole has sent nothing, so each first transfer would wait a round trip. I first used it for a peer that leaves a working address. But NATs do that to honest peers: among hard NATs that were renumbered, 266 of 30,000 calls were late, against 105 without it. And a liar simply takes another way. |
| An allowance that a proof fills up again | A liar proves its own address between two floods. |
| An allowance for each address | A liar names other ports. |
| **An advance of 1 MiB for each peer. A proof gives back only what that address had.** | Chosen. The rest comes back at 2 KiB a second. |

**Cost.** A ping and its answer for each address that gets over 128 KiB, and about 90 bytes for each peer. No packet waits, unless 896 KiB go out before the answer comes.
Asking from 4 KiB on took the share of direct pulls from 32% to 29% in a crowded symmetric home, for a reason that I did not trace. At 128 KiB it is 32%.

**What is left.** One device can have each node send 1 MiB to a victim, and then 16 kbit/s. Among 800 laptops that is 13 Mbit/s, about what its own line can send.

**Tests.** `TestAPeerCannotTurnItsTrafficOnAnAddressThatItDoesNotOwn` and `TestAPeerThatHasTrulyMovedLosesNothing`.
