Packages: status. Release: 0.6. Status: current.

# `status` said to store lost objects again, and named none

**Found** by a model tester of the page. All copies of one object among 21 were gone, and the member had to read every object to find it.

**Cause.** The census kept names only for objects whose holders sleep.

**Fix.** It keeps the name of each lost object. The answer, which the page shows too, has the first 20. The command prints the rest, and `--json` has all under `lost`.

**Cost.** None known.

**Test.** `TestEveryLostObjectIsNamed`.
