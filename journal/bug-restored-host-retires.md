Packages: roster. Release: 0.4. Status: current.

# `host --disk` on a restored laptop retired it

**Found by** a model tester of the commands, on real processes.

**How it showed.** A laptop was restored from a backup that was older than its last `host --disk`. Its keeper set the size again before starting it.
Seconds after the start it was retiring, and among three homes every new object got two copies.

**Cause.** The command numbered its terms from the old roster. Two terms with one number retire a host, so that none can flood the roster with rivals. Had there been two forgotten changes, the new one would have been ignored.

**Fix.** The command also keeps the keeper's wish in `terms.json`. Until the node has been in touch for ten minutes, it signs that wish again with the next number whenever the roster says otherwise, three times at most.
That also mends two `host` commands at once.

**Test.** `TestTermsSignedFromAnOldRosterTakeEffect` in `internal/roster/clerk`.

**Cost.** The laptop is retiring for the moment between the clash and the new terms. A backup that is taken within those ten minutes brings its wish back when it is restored.
A laptop that has already retired in this way needs `keyroute host --no-retire --disk SIZE`.
