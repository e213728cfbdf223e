Packages: object. Release: 0.6. Status: current.

# After a short power cut, a lock ended up to 15 minutes late

A model tester who checked a record of requests found it.

**How it showed.** A version is locked for 25 s, and all laptops are killed and start again at once. Its delete got 403 until a minute after its date.

**Cause.** A host stored its time awake only every 15 minutes. After a crash of all seats, the next epoch was built on that count.

**Fix.** A host that has a record under a retention stores the count every 4 s. It also does so before it takes its first such record.
The first attempt lacked that step, and the tester's script still failed, as it cuts the power just after the PUT.

**Cost.** One commit every 4 s on each laptop that has a lock, until a day or two after its last one runs out. A laptop whose only locks were stored by 0.5 keeps the old pace until it stores another.

**Test.** `TestALockEndsOnTimeAfterAPowerCut`.
