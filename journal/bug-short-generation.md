Packages: index. Release: 0.4. Status: current.

# A short generation switched parking off

**Found by** a model tester of overload, in the lab.

**How it showed.** With `timers.generation` at 30 s, no partition parked for the night.

**Cause.** A laptop counts as never sleeping after five sixths of a generation, so all of them did.

**Fix.** Such claims are [not believed once most who made them have gone to sleep](index-two-false-trails.md). The grade that is [always believed](bug-owls-outvoted.md) takes 68 hours, whatever the generation.

**Test.** `TestAShortGenerationDoesNotStopParking`, from the tester, who saw it fail on 0.3.
