Packages: roster. Release: 0.2. Status: current.

# What members can make the roster carry

**Problem.** The limits counted statements, not bytes. One member's idle motions came to 3.9 MB, and an unsettled member's did too, so three
colluders with their 20 invented members could pass the 32 MiB that a node fetches. Two more ways came from reading. A page was a whole
bucket, and hashes can be ground: 135 motions in one bucket passed the 8 MiB of a reply, and a new node got nothing. And every member could vote for
every settled motion.

Two things had to stay: one state for any order, and the same state for a roster that the first release stored.

| Option | Why not |
|---|---|
| Refuse long lists in an expulsion | Stored rosters would fold differently, and a member who votes for everything could not be expelled. |
| Drop long idle motions | They are the proof of an overdraft. Without them a motion that had fallen is carried. |
| One budget for all idle motions | Colluders would crowd out the first vote for an honest settlement. |
| Fewer devices for unsettled members | Changes stored rosters. A pull now takes a random share of too many devices instead, each with its revocation. |
| **Keep as many long ones as prove an overdraft; no votes of the unsettled** | Chosen: 0.49 MB for a member, 0.98 MB for a keeper, nothing for an invented member. |

An honest roster loses next to nothing by these rules, which matters: old and new nodes that keep different sets pull from each other every 5 s.

## A host that keeps changing its capacity

With no clock there is no rate, only a count. Ignoring terms past number 64 would have changed a stored roster, which holds only
the latest. Letting the lowest hash win among them looks bounded and is not: a host signs a million, sorts them and releases one at a time.
The old tie-break between equal numbers had the same hole, and the test moved the layout 300 times out of 300 with number 1 alone. So two terms
with one number give a fixed result, retirement, and all numbers past 64 are one number. A lone statement counts as it always did.
A keeper can still add and revoke 256 laptops, with the phrase.

## Check

The first release's code built 2,000 random rosters, with long idle expulsions, terms numbered up to 200 and settlements. The new code opened each and then
pruned it, which removed statements from 892. Members, homes, devices, layout and quota were the same in all, before and after. That check needs
both versions, and is not in the repository.
