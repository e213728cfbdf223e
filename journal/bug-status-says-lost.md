Packages: status. Release: 0.4. Status: current.

# `status` called safe objects lost

**Found by** model reviewers of blocks and of the commands. After three homes grew to fifty, 42 of 300 safe objects were called lost. So were objects whose former holders slept.

**Cause.** `status` asked 24 hosts where readers ask all, never asked removed laptops, and took a sick disk's silence, or a sleeper that was no holder, for "no".

**Fix.** A block that is not accounted for is sought on every laptop that answers, removed ones included. It is lost only if every laptop that is not gone has looked. A sick disk answers "cannot tell".

**Cost.** An object that really is lost reads as "unreadable until a holder wakes" while any laptop sleeps, which in a large cooperative is nearly always. Nothing else was tried.

**Test.** `TestNothingIsCalledLostUntilEveryLaptopHasLooked`, grown from the reviewer's test, which fails on the old search. The script for sleeping holders passes.
