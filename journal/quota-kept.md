Packages: quota. Release: 0.5. Status: current.

# Quota as a pure function, and a bound on kept objects

**The shape.** The rules were interleaved with three kinds of call, each with a cache and a copy of the same waiting code. To measure everything first would have cost every write a count and a poll.
So a rule returns either an answer or the next measurement that it needs, and the holder loops. The three caches became one table.
Samples and polls were not merged into reports, as a review proposed: that changes what is refused. A member filling a quota among 3, 5 and 12 homes stored 30, 40 and 32 objects, in ten runs each, both before and after.

**The bound.** Deleted objects now stay for 30 days. Only the last of these was built.

| Rule | Why not |
|---|---|
| Refuse once kept bytes reach a quota | Deleting a full quota would relieve nothing. The worst case on disk is two quotas either way. |
| Each host forgives its own part | Data that went to three of five homes would still count for 40% once deleted. |
| Apply all the quota's rules a second time, to twice the quota | Twice the polls and samples |
| **Live and kept together may take two quotas, by the same reports, polls and samples** | |

Each host also bounds them alone, at twice what live bytes could take there, since a gateway may lie about an upload's size. Reports never refuse a member its first part on a host, so liars cannot stop all its writes.

**Who is refused first.** A host need not rank its members. It refuses whoever keeps eight times what is still free, as a switch shares its buffer by dynamic thresholds. The largest crosses that line first.
Among three homes a quota is half of a disk, and writes stop at 85%. After deleting a full quota a member can so write 29% of the disk again, of the 35% that is left. With a factor of four it would be 22%.

**A wrong guess.** The first test expected a whole quota back after deleting all. Among five homes the first fill takes a third too much, as it always has, and that is then missing from the second.
