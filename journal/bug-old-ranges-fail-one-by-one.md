Packages: object. Release: 0.6. Status: current.

# Ranges of an object of 0.4 failed one after another

**Found** by a model tester of the fixes. The laptops slept while ten ranges waited for [their proof](bug-unsigned-ranges.md). The last got its 503 after 153 s.

**Cause.** When the read failed, each waiting request began it again in its turn.

**Fix.** Requests that waited for a read share its failure, unless its client merely hung up. Later requests try afresh.

**Cost.** A waiting range gets 503 even if the laptops return just after that failure.

**Test.** `TestRangesThatWaitForOneProofFailTogether`.
