Packages: index. Release: 0.6. Status: current.

# An unsure seat served nothing for a minute after a handover that had failed

**Found** by a model fixer, at seed 4 of `TestChurn` and seed 23 of `TestSeeds`. The seats took up to 53 s to agree, where 60 s are allowed. A later handover would have failed the test.

**Cause.** No change was made for an unsure seat that is leaving, as a bad disk cannot take the records. But a host also counts as leaving for a minute after a handover, even if nobody could take its seat. The other two could then spare neither.

**Fix.** A seat that is only handing over is given the records.

**Cost.** One more change, if the lid then closes.

**Test.** `TestAnUnsureSeatThatCannotBeHandedOverIsGivenTheRecords` failed 10 runs of 10 without the fix, and none of 50 with it.
