Packages: control. Release: 0.6. Status: current.

# Commands waited for ever on a frozen node

**Found by** a model tester of the operator's tools.

**How it showed.** With the node suspended, a command never ended. Only [the first question](bug-doctor-hangs.md) of `doctor`, `status` and `peers` had a limit.

**Cause.** Calls to the node have no time limit, as some rightly take hours.

**Fix.** While a call is open, the client asks the node every 30 s what it knows of itself. After two silences of 20 s in a row, the call ends with that reason.

**Tests.** `TestACallWaitsForASlowNodeButNotForAFrozenOne`.

**Cost.** A job must be run again if its node was suspended for 70 to 100 s.
