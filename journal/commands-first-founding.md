Packages: console. Release: 0.1. Status: current.

# What a first founding tripped on

A model that had read no code followed the README and `docs/members/README.md` on real processes: the demo, a founding by three
people, a fourth member with a laptop, a shared bucket, a recovery and a retirement, with slips at each step. Every path worked, and no
slip lost anything. Codes of the wrong kind, a wrong phrase, odd names and a damaged `config.json` were all explained.

| Slip | What happened | Now |
|---|---|---|
| A founder starts the node before the charter exists | Told to join with an invitation, which nobody can make yet | The message names the charter |
| A mistyped file among the pledges | It counted as text around the codes, so that founder was left out | A `.txt` that is missing is an error |
| A second node on one machine | "address already in use" | It names the setting |
| A newcomer takes a member's name | Voters were told nothing. It is also what a member with a new laptop would try. | Voters are told, and pointed to `keyroute recover` |
| `bucket share s3://pics` | "the bucket does not exist" | Accepted |
| `keyroute status` on a retiring laptop | No word of it | It says so |
| `donate --address` with a port other than the laptop's | Nothing said that the router must map one to the other | It says so |
| boto3 with the printed settings | It presigned with SigV2, which is refused. It reads only `AWS_DEFAULT_REGION`, and the region was `us-east-1`. | Both variables are printed, as `keyroute` |

**A wrong guess.** A retirement of three blocks seemed stuck after 40 s, and then reported that no other home was awake, though
all were. It finished unaided within two minutes. I did not find which wait takes the time. The manual now gives the delay.

**Ticket swaps had only been tried on loopback**, where either ticket is enough. `TestSwappingTicketsWithNoOpenPort` puts two laptops behind
Linux routers with no third node, and checks that one ticket is not. IPv4 behind NAT and IPv6 behind firewalls both passed at the first try.
Those routers keep a port's number; one that does not defeats the swap.

**Left alone.** `mesh/tree` still has the switch for one tree rooted at the lowest key. `mesh.Config` cannot set it, and it is the control
that shows that the lab's attacks would beat a weaker design.
