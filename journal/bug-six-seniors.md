Packages: roster. Release: 0.4. Status: current.

# Six seniors could take over a cooperative that nobody watches

**Fixed**, from 12 homes up, once the bounds have begun. Among fewer, six keepers are most homes. A model reviewer of the roster found it, and the manual admitted it.

**How it showed.** On the ledger, six seniors removed 14 of 20 homes in 28 weeks, while every laptop ran and nobody else was at a keyboard. They could as well invent two keepers every two weeks, and were most homes after 22.
Three could invent 50 members for each home. Those divided the quota, and each could have every node keep some 600 claims and revocations.

**Cause.** Laptops sign for their keepers, and settled whatever 2*t* seniors backed. The roster cannot tell an invented keeper from a real one, so a limit by the year would only delay the six.

**Fix.** The limits are not renewed by time, but by [the keepers of most homes acting in person](../docs/contributors/roster.md#confirmation). The invariant is that 2*t* seniors, with everybody whom the laptops have
made a senior since then, keep fewer homes than the other confirmed keepers. So they never confirm themselves. Homes that drift away make the limits tighter, and expelling those is not limited.

- The quota is divided among no more members than there were at the last confirmation.
- The room for members binds 2*t* seniors too. Dropped admissions and stale uses of invitations, which the roster remembers, are bounded.
- Members past the first 256 get devices in rations, from a pool. A ration is never taken back: dropping a claim would orphan its device's blocks, and dropping a revocation would let a thief in.

Which settlements hold is unchanged: only what laptops propose differs. A weekly settlement now says that the bounds apply, and they do so from the first that says it. So a stored roster gives the same members, devices and quota.

**Tests.** `TestSixSeniorsCannotRemoveMostHomes`, and those in `unwatched_test.go`.

**Cost.** Most keepers must act each time that the cooperative grows by half, and more often between 12 and 24 homes. Until they do, further homes are in force but not final, and the quota stays as large as it was,
so a few members can take more of the space. A late member can add about five devices a week. Nobody gets over ten before their admission is settled.

**A bug in the fix.** A model tester of it upgraded 260 members, of whom a newcomer had twelve devices. The bounds began, two devices were forgotten, and their blocks were not repaired.
Laptops put the bounds off while that would happen (`TestAnUpgradeTakesNoDeviceFromANewcomer`). So among over 256 members, three seniors who act before the bounds have begun can keep them off,
until most keepers settle that admission, or a year after they drop it. 
**The second fix.** The bounds now begin in any case, and that settlement names the newcomers whom it spares (`TestAnInventedNewcomerDoesNotKeepTheBoundsOff`). The commands refuse a newcomer an eleventh device
before the bounds too, so only a roster of an earlier release can have anybody to spare. A lean proposal spares nobody, as colluders could otherwise keep changing it.
So three seniors who flood the roster in the first week after an upgrade from 0.3 can still cost such a newcomer the devices beyond ten.

**What they can still do.** Within their allowances the six keep a few more expulsions and homes in force. Invented members can store data, and can use up the pool of rations, after which a late member who needs more devices must be made a senior.
By arithmetic, invented members among 220 homes can still add some 470,000 devices, where they could add 3.5 million. A revoked device with a long name took 345 bytes of heap, so that is about 160 MB in place of 1.2 GB.
Among under 24 homes the margin can be one home, so the six gain a majority if honest homes go after they have used the limit up.

## The shortcut is removed

The limits still let six seniors expel a fifth of the homes, and add half as many again. Laptops now propose the admission, readmission or expulsion of a home only with the keepers of most homes. The count of expulsions is gone.
Six can still expel a home whose laptops have all gone, which is in no electorate, and hand homes over within the limit on new seniors. To ask 111 keepers for each hand-over seemed too much for a step that needs both parties' consent.

That left a second way. A motion was in force if any one voter was within their allowance, so two seniors could lend their votes to each of the others: four homes of 20 stayed out.
From level 4 an overdrawn senior has no vote on homes, so six keep two out at most. The commands never overdraw.

**Tests.** `TestSixSeniorsAloneSettleNoChangeOfHomes`, `TestSeniorsCannotLendTheirVotesToKeepMoreHomesOut` and `TestSixSeniorsMakeOnlySoManySeniorsByHandingHomesOver`.

**Cost.** Each three seniors can have two new homes in force, and then wait until most keepers have run `settle`. A cooperative that grows by hundreds gives [a mandate](mandates-and-deputies.md).
