# After a rescue, a long-absent laptop brought back deleted names

**Found by** a model reviewer of the journal and the manual, which admitted it.

**How it showed.** In simulation. A seat missed a deletion, and stayed off until the tombstone had expired. After a rescue it handed the record in, and the name was back, with no blocks.

**Cause.** For 30 generations after a rescue, seats took any record of a name that they lacked. They could not tell a deleted name from a lost one, as the rescue might have started from nothing.

**Fix, in part.** A plan says whether a seat of the last epoch has survived. That is a bit of the generation, so every later epoch carries it, and the named hosts refuse the plan unless they have copied all that such a seat has.
The partition then has every old record that was not deleted. So one that is over 30 generations old, of a name that it lacks, is taken only from two homes. A named host sets its own such records aside first.

**Tests.** `TestALongAbsentLaptopRevivesNoNameAfterARescue`, with the laptop back before and after the rescue, has a guard. `TestOneLaptopBringsOldRecordsBackToARescueThatHadNone` shows that nothing is lost by it.

**Cost.** One bit of the generation. Generations that earlier versions stored read as before.

**Still open.** Two homes that missed the same deletion, for over 30 generations, bring the name back: `TestTwoLongAbsentLaptopsReviveNoNameAfterARescue`. Refusing them too would let the one surviving seat hide
every old record by saying that it has none, and those would in time be collected. Two honest old copies look the same in both cases, and a name without contents is the smaller harm.
If no seat survives, nothing shows what was deleted.
