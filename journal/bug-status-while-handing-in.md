Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# `status` said "Nothing to repair" while laptops were handing in writes after a rescue

**Fixed.** **Found by** a model tester of the operator's tools.

**How it showed.** Laptops came back after a rescue, and objects that only they had gave 404 for up to four minutes. A keeper who wiped one on that word would have lost them.

**Cause.** Only `retire` asked whether a laptop had records to hand in.

**Fix.** Each host reports it, and `status` says to leave the laptops running. A removed laptop cannot tell, as it calls nobody, so the seats that fetch from it report that.

**Tests.** `TestHostsSayWhileWritesAreHandedIn` and `TestALaptopThatIsHandingInWritesIsNotNothingToRepair`. With real processes and 60 buckets, `status` withheld the word until all 60 writes were back, with the laptops admitted and with them revoked.

**Cost.** For 30 days after a rescue, the word is also withheld briefly after a host restarts, and while a rescued partition that it has records of is parked.

**Left.** It shows only once the laptop has heard of the rescue, or, for a removed one, at the seats' next look, about 15 s on.
