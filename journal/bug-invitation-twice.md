Packages: roster. Release: 0.4. Status: current.

# Vouching for an invitation's second user shut the first out

**Found by** a model tester of the commands, on real processes.

**How it showed.** Two people joined with one approved code. The second was refused, and members vouched for her as `status` advised. In four pairs of eight the first then got 403 for her own files.

**Cause.** The second user's device holds an admission by the code, which spreads once she is a member. The code went to whichever admission had the lower hash.

**Fix.** Statements have no dates, but a later user gets in only by votes. So the code goes first to a user who never had *t* votes, then to one whose votes have lapsed, and last to one who is in without it.
While the invitation itself lacks a vote, the roster keeps its admissions in that order too, so the first user's devices are not forgotten.

**Test.** `TestVouchingForACodesLaterUsersLeavesItsFirstIn` in `internal/roster/ledger`.

**Cost.** None seen.

**Not covered.** If two people use one code at the same moment through different laptops, both are in until those laptops compare, and then the lower hash stays.
The other's data is kept, and three vouches let them in. A code that a settlement has already spent on its second user stays spent: `keyroute vouch NAME` readmits the first.
