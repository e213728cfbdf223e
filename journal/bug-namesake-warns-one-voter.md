Packages: page. Release: 0.6. Status: current.

# Only one voter was warned of a newcomer's name

**Found by** a model tester of the page.

**How it showed.** A member who chose *Vote for this* was not told that a member has the same name.

**Cause.** Only a pasted request was compared.

**Fix.** So is a motion's.

**Test.** `TestTheNamesakeIsPointedOutAndAnUnheardRevocationIsPending`.

**Cost.** None.
