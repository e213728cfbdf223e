Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# After a rescue beside a retiring laptop, one laptop alone acknowledged writes

**Fixed.** Found by a model tester of the operator's tools, on real processes.

**How it showed.** Of four homes, two were lost and revoked, and the laptop of a third was retiring. The rescue gave each partition one seat. With the retiring laptop off, copies, deletions and empty objects were acknowledged by that seat alone.

**Cause.** The command's check for two homes counted the retiring laptop, which the ranking leaves out. Hosts took a plan of any size, and a gateway asked for two homes only of an epoch that had two seats.

**Fix.** The command counts only laptops that can take a seat, and says to call the retirement off. Hosts refuse a plan with one seat. A write needs two admitted seats in any epoch.

**Tests.** `TestARescueNeedsTwoSeats` fails without either of the first two, and `TestOneSeatAcknowledgesNoWrite` without the third.

**Cost.** A partition that an earlier release left with one seat answers reads, and takes no writes until it has more.

**Two more steps.** A gateway holds its hearing before it refuses such a write, as the epoch may be forged (`TestFoundersForgeAChain`).
And the second home of two could never take a seat, as its first hearing wanted two other homes. It needs only the one.
