# A failed write can become current after an epoch has begun without it

**Open,** and seen only on simulated laptops. A run of CI found it.

**How it shows.** In `TestTheOwnerIsToldOfAWriteThatALaptopHasSetAside`, one seat of five takes a write and is killed. The other four begin an epoch without it. When the fifth returns, the next epoch should set its record aside, and now and then makes it current.
That happened in 1 run of 100 on 0.5, and in 5 of 160 on 0.6.

**Cause.** Not found. Prints showed that no other seat merged the record from the fifth through `puller.apply`, unless as a mirror. The next thing to try is whether the fifth proposes the change before its copy is aligned.
