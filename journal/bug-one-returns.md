Packages: roster. Release: 0.4. Status: current.

# A keeper who revoked their dead laptop did not get their writes back after a rescue

**Found by** a model tester of the index's fixes, on real processes.

**How it showed.** Two homes of three went dark, were revoked, and one laptop came back after the rescue. The third member's writes returned. Those of the two keepers did not.

**Cause.** The records of a member whose key a thief may hold must come back from two homes. The roster counted any revoked device as such a leak, even a donated laptop, which never has that key.

**Fix.** Only a member's own devices expose them, as for key eras.

**Test.** `TestARevokedLaptopExposesNobody`, in `internal/roster/ledger`. A member who has revoked an own device still needs two homes to return.
