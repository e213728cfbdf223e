Packages: object. Release: 0.6. Status: current.

# `restore --as` mixed two buckets into one

**Fixed.** A model tester of the operator's tools saw it in the code, and a simulated cooperative showed it.

**Cause.** A found file notes the name that it is being copied to, so that a further run may go on there. The note stayed when that bucket was emptied, and became the copy of another.

**Fix.** A copy that begins afresh removes every file's note of its name.

**Test.** `TestACopyIsNotMixedIntoThatOfAnotherBucket`.
