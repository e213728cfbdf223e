Packages: object. Release: 0.6. Status: current.

# A repeated Complete loses its version ID

**Fixed. Found** by a model tester. In a bucket with versions, two Completes of one upload overlapped. A further repeat got 200 with no `x-amz-version-id`. No data was lost.

**Cause.** `close` keeps the result for repeats, and kept its label only if that had a `Serial`, as only a head does. A Complete that finds the write already made has the version's row for its result. So the ID was dropped, and the next repeat named the version `null`.

**Fix.** `close` keeps the label of every result that `IsVersioned`, in the field that it used before. It costs no call and changes no format. An upload that an earlier release closes in this way still lacks the ID.

**Test.** `TestEveryRepeatOfACompleteGetsItsVersionID` fails without the fix.
