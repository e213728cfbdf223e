Packages: index. Release: 0.6. Status: current.

# A guest's Complete or retry got 503 if others overtook it

**Found** by a model tester of the core, who saw "an attempt at this request may have taken effect" once, with a short history. A test then gave the same words.

**Cause.** Such a write may have been made before, so its gateway has the seats search for it. If its own record then lost a race, they were asked only about what followed that record.
For the rest the gateway turned to the history, which a guest may not read, and so called the write in doubt. A conditional one got 409.

**Fix.** The gateway reserves once more, and asks the seats about the rest.

**Cost.** One more round after such a race.

**Test.** `TestAGuestsWriteThatIsOvertakenDuringARetryIsMade`.
