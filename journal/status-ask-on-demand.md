Packages: status. Release: 0.1. Status: current.

# Status: ask the holders, and only when someone looks

**Problem.** "Is my data safe, and in how many homes?" has to be answered without a standing cost on 600 uplinks, and
the answer must not be a guess that sounds like a fact.

| Option | Cost | What it can say |
|---|---|---|
| Compute from the roster and the sleep hints | nothing | Where copies ought to be. It says "three homes" after all three have been deleted. |
| Gossip each host's health | constant, on every uplink | How the cooperative is, but nothing about one member's objects. |
| Ask the holders about the member's own blocks | only while someone looks | Where copies are. |

Only the third was built; the first would fail the end-to-end test that deletes an object's three files and expects "No".

A member may have millions of blocks, so the default draws 300 objects and up to 16 blocks of each. That misses a fault
that touches 2% of the objects with a chance of 0.98^300, about 0.2%; it will usually miss a single lost object, which
is why the text always says how many were checked, and why `--all` exists.

Silence is kept apart from absence throughout. A sleeping holder's copy is neither counted nor mourned, so the nightly
state reads as a notice, and "No" appears only when every holder has answered.

The page has a token of its own, derived from the control token, because its link ends up in browser history and in
pasted output, and the control token can stop the node and share buckets.

## Among 600 laptops

At full size the witness twice found that `status` did not name a dead or read-only disk. The guess was that a gateway cannot reach 600 hosts within the
survey's 3 s. The log ruled that out: one of the two calls had returned in 2.9 s. The check had a race. On several machines, the victim's machine went on to restart it
on a sound disk while another was still asking. A stalled disk was named only because it needs three proofs to recover.

Reading the survey found three real gaps, which b2c5090 closed.

| Gap | Now |
|---|---|
| A sick host that does not answer was only "asleep" or "lost". | Hosts list those that signed the verdict on themselves, and a majority's word names the disk. |
| One lost first call made a host "asleep". | It is asked again, unless presence says that it sleeps. |
| Each sleeper held one of 128 places for 3 s, so 540 sleepers would take five waits. | A call gives up its place after 0.5 s, and carries on. |

Reading the verdicts from the gateway's own memory would need no call, but gateways do not get them, and the hosts are asked anyway.

Timed with 231 laptops in 90 homes on four cores (`at-rest.json` with more homes), twice each:

| | `doctor` | `status`, 300 objects checked | Laptops heard |
|---|---|---|---|
| All awake | 0.6 s, 0.5 s | 2.6 s, 2.1 s | 231 every time |
| From 45 s after 77 were frozen at once | 7.7 s, 3.4 s | 8.2 s, 7.4 s | 146, 126, 153 and 154 of 154, in order of time |

Why awake laptops were missed in that first minute was not traced. They were reported as "asleep or unreachable". 600 laptops did not start on four cores.
