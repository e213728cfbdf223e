Packages: admit. Release: 0.6. Status: current.

# Stalled forms with no key shut other machines' uploads out

**Found** by a model tester of the fixes. Beside 1,000 stalled forms, all ten signed uploads from another machine were reset.

**Cause.** The fix of [keyless-forms-shut-gateway](bug-keyless-forms-shut-gateway.md) closed the connection that had sent the most when the budget was full. TLS reads ahead into the body, so a newcomer was always the largest.

**Fix.** The budget picks its victim as the places do, and only bytes that the server has read count.

**Cost.** None known.

**Test.** `TestAFloodThatFillsTheBudgetCostsNoNewcomerItsConnection`.
