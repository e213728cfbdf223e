Packages: roster. Release: 0.4. Status: current.

# Laptops whose keepers' admissions lapsed vanished, with other members' only copies

**Found by** a model tester of members and keys, on real processes.

**How it showed.** Three newcomers each donated a laptop. A voucher then revoked a lost device, which voided their admissions but not their homes.
The laptops ran on, but nobody read or copied from them, and objects that only they held got 503.

**Cause.** A laptop was listed as removed only if its home existed, or if the home's own motion had lapsed. Here the motion was still carried and did nothing.
The same test missed an heir's own laptop after a hand-over lapsed, and a former keeper's second home, which has another name.

**Fix.** A laptop is listed if any motion that ever had *t* votes could have made its member the keeper of its home, whatever that motion does now.
The roster keeps evidence of hand-overs, as it does of admissions.

**Test.** `TestALaptopThatWasAdmittedCanBeCopiedFromWhateverLapses` in `internal/roster/ledger`: five ways to come by a home, and three ways to lose it. Twelve of the fifteen failed before.

**Cost.** None seen.
