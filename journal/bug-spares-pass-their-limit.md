# Spare copies once took 0.79 bytes for each live one

**Open, and not traced.** Found by CI on an overloaded machine, in `TestShortWorkloadWithFaults`. The limit is 0.75.

**What was tried.** Two runs on three busy cores both gave 0.71, before and after the load. Stand-ins were counted in the second, and held nothing at its end.

**A guess.** The audit counts every copy beyond three, and does not wait for stand-ins to hand theirs on. Three whole blocks would be about enough.

**Fix and test.** None, as it did not recur.
