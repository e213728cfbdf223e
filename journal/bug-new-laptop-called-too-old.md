Packages: status. Release: 0.6. Status: current.

# `doctor` called a new laptop of this very release too old

**Fixed.** **Found by** a model tester of upgrades and the roster, on real processes.

**How it showed.** A keeper added a laptop with its lid shut, in a cooperative whose level had risen. Every member's `doctor` exited with 1.

**Cause.** A laptop that has announced nothing counts as running the founding program, and that guess was reported as a fact.

**Fix.** Unless it is a founding laptop, the report is a notice that it has not said what it runs.

**Test.** `TestALaptopThatHasNotRunIsNotCalledTooOld`.

**Cost.** A later laptop that really is still on the founding program gets that notice too.
