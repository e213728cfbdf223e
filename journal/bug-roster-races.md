Packages: roster. Release: 0.6. Status: current.

# Two changes of the roster that cross could undo one of them

**Fixed** from level 4. It is what the fixes of [invitation-twice](bug-invitation-twice.md) and [handover-drops-laptop](bug-handover-drops-laptop.md) left.

**Cause.** Each laptop takes a statement without asking the others. Two that have not compared could each admit a user of one code, or one could add a laptop while the other heard of a hand-over.

## One invitation, two users

| Option | Why not |
|---|---|
| Keep both | One code then admits as many as there are laptops that have not heard. |
| Wait for most homes | 111 signatures for each newcomer among 220 homes, and two laptops of one home can sign for different users. |
| Rank five laptops by the invitation's key | That was the first plan. The ranking follows the list of laptops, so it changes, and a later change would put a member out. |
| Name the five in a new field of the motion | 0.6 would find another ID for it, and could no longer prove the settlements that keep it. A device that was off must follow those to upgrade. |
| **Name them by a hash, in a field that invitations did not use** | Built. The list is a statement of its own, which 0.6 skips. |

Each laptop of the panel countersigns one admission, and it takes most of them. Until then the roster keeps the admission but not the newcomer's devices.
Otherwise they would count as lapsed, and be told that they had been expelled.

**Cost.** Joining waits for three of five laptops, and for one more knock: a second at most on loopback, where a newcomer had a first backup after 2.8 s. The roster keeps up to five statements for each newcomer until they are settled.
An invitation dies with most of its panel, and three users at once can split it. They can then be vouched for. Invitations from before level 4 end there, as nothing would stop the race for them.
One altered laptop on the panel, with two users at once, can still give both a majority. One is then put out, as before.

## A laptop that a hand-over lacks

It waits until the new keeper adopts it with `device add`, and `device list` tells both keepers so. To adopt by itself would let the old keeper add laptops for ever.
A revocation has no date, so one by the old keeper counts even after the adoption. The price is that they can end that one laptop at any time.
Until the adoption it serves its copies as a removed laptop does.

**Tests.** `TestNobodyWhomAnInvitationHasAdmittedIsPutOutAgain` has laptops compare in random orders. The rest are in `panel_test.go` and `adoption_test.go`, and `TestACommitteeAdmitsHundreds` joins on real processes.
