Packages: repair. Release: 0.4. Status: current.

# A host that beat but never answered was never replaced

**Found by** the project's own review of repair. The manual listed it as a limit. It takes an altered program, or a fault that stops a host from answering while it still calls.

**Cause.** A silent host counts as holding its blocks until a verdict, and any signed beat keeps a verdict off.

**Fix.** Each host adds up for how long another has answered none of its comparisons, and keeps that through restarts. After `repair_wait` of calls that were taken, or seven times that of calls that reached nobody, it stops counting that host's copies.
Time in which nobody at all answers does not count. It tells the next holder so, as for a liar. One answer undoes it. No deletion depends on it, so a mistake costs a needless copy.

| Option | Why not |
|---|---|
| Monitors call back before they take a beat | A beat overturns a verdict by whichever way it comes, and a host could answer only that call. |
| The same wait for a host that is out of reach | Two laptops that keep different hours would copy each other's blocks after two days. |

**What that broke.** A model tester of the fix had a laptop open for six hours every day, and after two weeks its blocks were copied daily. Routine comparisons come at the same hours, and had always missed it.
A host that has missed them for `repair_wait` is now called when it wakes (`TestALaptopThatIsOpenEveryDayIsNeverCopied`). Its own calls clear nothing, or calling would be enough.

**Cost.** Two laptops that are never awake together for two weeks cause extra copies, and so does a split of the network that lasts that long.

**Not covered.** A host that answers comparisons but never fetches what it lacks still counts. `status` calls a host that does not answer asleep.

**Tests.** `TestAHostThatBeatsButNeverAnswersIsReplaced`, `TestAHostThatBeatsButIsNeverReachedIsReplaced` and `TestAHostThatIsCutOffTakesNobodyForAShirker`.
