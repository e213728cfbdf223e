Packages: roster. Release: 0.4. Status: current.

# One lapsed vote deleted every bucket of a readmitted member

**Found by** a model reviewer of the roster, on real processes.

**How it showed.** Three votes readmitted a member, which is too few to make that final. Over 52 weeks after her old removal, one voter replaced a device.
The seats deleted her records at their next generation, and casting the vote again brought nothing back.

**Cause.** Forfeiture counted from the old settled removal, and was held off only by "is a member now", which any vote can flip.
A withdrawn vote, a voter's expulsion, three votes to expel her and a drop all had the same effect.

**Fix.** The weeks count from the latest settlement that removed the member or dropped a motion that had let them in. While such a motion is open and has ever had *t* votes, none count.
The roster keeps *t* of its ballots as evidence, void or not, under a bound of their own for each kind of motion, and also for what the last settlement closed.

**Test.** `TestForfeitureCountsFromTheLatestSettledRemoval` in `internal/roster/ledger`: five of its six cases failed before.

**Cost.** A member whose readmission lapsed keeps their space until a settlement drops that motion or removes them again.

**Not covered.** A readmission that had lapsed before the upgrade left too few ballots behind, and does not put forfeiture off.
