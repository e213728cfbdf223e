Packages: repair, status, lab. Release: 0.7. Status: current.

# Tests that changed when the code was made plainer

| Test | Change | Reason |
|---|---|---|
| Those of `lab/copymodel` and `lab/habitmodel` | Deleted with their models | Each had answered its question. The first ran none of the product's code, and the second had only a benchmark. |
| `TestDamageHastensOnePassAndRelapsesGiveTheDiskUp` and its neighbours, `TestStateOfEarlierReleasesIsRead` | Moved to `repair/scrub` | Their code moved. |
| `TestALaptopMayBeSwitchedOffOnlyOnGoodNews` | One more case | [A laptop that was still checking](bug-unseen-called-safe.md) |
| Many, and the guards | New names for identifiers, and in some guards' titles | No check, limit or test's name changed. |
