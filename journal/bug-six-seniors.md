# Six seniors can take over a cooperative that nobody watches

**Found by** a model reviewer of the roster. The manual admitted it. **Open: no rule of the roster can end it while six seniors can admit a home.**

**How it shows.** In `TestSixSeniorsCannotRemoveMostHomes`, which is expected to fail, six seniors remove 14 of 20 homes in 28 weeks. Every laptop runs, and nobody else is at a keyboard.

**Cause.** Laptops settle what 2*t* seniors back if no senior objects for a week. That lets a cooperative of hundreds of homes decide anything without calling most keepers to a keyboard.

**What was weighed.** The reviewer proposed that laptops settle only a few keepers' expulsions a year. The six need none: in a trial on the ledger they admitted two invented keepers every two weeks,
and kept 28 of 42 homes after 22 weeks. Most homes can settle anything. The roster cannot tell an invented keeper from a real one, so a limit on those admissions is a limit on honest growth, and only delays the six.

The rule that ends it is that most keepers vote in person on every home. Then a cooperative whose keepers drift away can admit and expel nobody, which breaks the promise that a few absent members stop nothing.
One senior's objection still cancels a vote, so a single keeper who looks once a week stops the six.
