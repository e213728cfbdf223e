Packages: roster. Release: 0.5. Status: current.

# A flaky test that was right: the keeper's offer was dropped

**Fixed.** `TestTermsSignedFromAnOldRosterTakeEffect` failed now and then. The product was wrong, not the test.

**How it showed.** On two threads it passed 600 times. With `-cpu 16` on four cores it failed 418 times in 3,000, always with one change forgotten,
and always with the charter's capacity in force. That was the clue: neither the wish nor the forgotten terms had that capacity.

**Cause.** The clerk read the roster twice in one turn. The first reading showed the keeper's wish in force. Then the forgotten terms arrived, and clashed.
A clash retires the laptop and leaves it the charter's capacity. The second reading saw a retirement that would leave two homes, and called it off
with that capacity, which it also stored as the keeper's wish.

**Wrong guess.** I first looked for a lost wake-up between the store and the clerk.

**Fix.** One function decides a laptop's terms, from one state of the roster. It calls a retirement off only if the roster already says what the keeper wished.
The same 3,000 runs then pass.
