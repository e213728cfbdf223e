Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# After a rescue, a long-absent laptop brought back deleted names

**Fixed**, wherever a copy survives that shows the deletion. Found by a model reviewer of the journal and the manual, which admitted it.

**How it showed.** In simulation. A seat missed a deletion, and stayed off until the tombstone had expired. After a rescue it handed the record in, and the name was back, with no blocks.

**Cause.** For 30 generations after a rescue, seats took any record of a name that they lacked. They could not tell a deleted name from a lost one, as the rescue might have started from nothing.

**Fix.** A plan says whether a whole copy has survived: a seat's of the last epoch, or any that matched the seats' within 26 generations. That is a bit of the generation, so every later epoch carries it, and the named hosts
refuse the plan unless they have copied one. The partition then has every old record that was not deleted, unless the survivor lies. So one that is over 30 generations old, of a name that it lacks, is taken only from two homes,
and never from a copy that has lapsed. Each host notes for itself when a copy last matched the seats', by generation and by its own clock. The copy has lapsed only if both say so, as colluding seats can make generations pass.

**Tests.** `TestALongAbsentLaptopRevivesNoNameAfterARescue`, `TestTwoLongAbsentLaptopsReviveNoNameAfterARescue` and `TestALongAbsentLaptopRevivesNoNameWhenOnlyStandbysSurvive` each have a guard, and the laptops back before and after the rescue.
`TestSurvivorsHideNoOldRecordFromLaptopsThatWereCurrent` and `TestOneLaptopBringsOldRecordsBackToARescueThatHadNone` show that nothing is lost by it.

**Cost.** A note on each host, a new call, and one question from each standby every two generations. A survivor that lies can hide old records if only lapsed copies have them.

**Tried and failed.** Two homes alone, with no dates, let two laptops that had missed the same deletion bring the name back. To refuse every such record would let one lying survivor empty the partition.

**What no fix can do.** If the long-absent laptop has the latest copy that is left, nothing shows what was deleted since. That is the loss which `keyroute rescue` names before anyone signs.
A copy that an earlier release left is dated by the last epoch that its host had heard of, which may be too late.
