Packages: console. Release: 0.4. Status: current.

# `doctor` never ended if the node was frozen

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** With the node suspended, `doctor` printed nothing and was still running after a minute.

**Cause.** Calls to the node have no time limit, as some rightly take hours.

**Fix.** `doctor`, `status` and `peers` first ask a question that needs no other node, and give up on that after 20 s.

**Test.** `TestAFrozenNodeIsReported` in `cmd/keyroute`.

**Cost.** None.
