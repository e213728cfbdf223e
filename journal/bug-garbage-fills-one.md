# One member's deleted objects can bring one host near its limit

**Found by** the test for [`quota-not-freed`](bug-quota-not-freed.md). Its check that no host is full failed, and was replaced by a weaker one, that another member can still write. A model reviewer noticed that. **Open.**

**Cause.** The bound on a member's deleted bytes applies to uploads. A host that is past it still takes third copies, as a refusal could leave a block short. Among four homes one can so get half as much again.

**Tried.** With a bound of three quarters of the room, one of four disks of 20 MB reached its limit of 12.8 MB. With three fifths, which is kept, it reaches 11.8, and in 60 runs of 146 had no room for a block of full size.
With one half, twelve dumps that fill a quarter of the disks were refused in 8 runs of 25.

**Not tried.** Refusing such copies while no laptop is lost. Once others have filled the disks, it could deny live blocks their third copy.

**Effect.** Other members' writes go to the other hosts until collection.

**Test.** `TestEndlessRewritingFillsNoHost` is the expected failure. It shows in some runs only.
