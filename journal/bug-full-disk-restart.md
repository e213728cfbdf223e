Packages: index. Release: 0.4. Status: current.

# A full disk and a restart stopped three homes, and `rescue` saw nothing

**Found by** a model tester of power cuts, on real processes.

**How it showed.** One of three disks was full, and the other laptops restarted. Most buckets answered 503, and `keyroute rescue` said that there was nothing to rescue.

**Cause.** Three restarted seats need every vote, and the full one could not store its own. The survey and the hosts counted any seat that answered as a voter.

**Fix.** Seats whose program restarts without a reboot go on by themselves: see [one-home-stops-all](bug-one-home-stops-all.md). After a reboot the partition still waits, but `rescue` names the laptop and says to free some space.
A rescue then goes through, with that laptop's copy. Such a laptop cannot store the rescue, so it stops serving on another host's word.

**Test.** `TestASeatThatCannotWriteCanBeRescued`, in `internal/index`, whose survey is empty without the fix.
