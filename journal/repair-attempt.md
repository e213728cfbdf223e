# An attempt at repair's open bugs

Commit c329ac4e has the attempt, with its tests and journal entries. The next commit takes it back.

| Bug | The attempt |
|---|---|
| `repair-blocked`, `host-fakes-copy` | Passes over holders that lack a volume and do not fetch it, and counts a quota's shares among the hosts with room |
| `late-third-copies`, `copy-takes-double` | Has the gateway complete blocks whose holders sleep |
| `awake-copies-not-asked`, `lid-closes-on-a-download` | Looks further before a read is refused or begun |
| `status-overclaims` | Says what was not checked |
| `last-byte`, `spread-films`, `spoilt-lending-and-parity` | Adds expected failures |

**Why it is out.** `TestStatusFollowsTheCopies` removes a block's three copies, and twice still found it in three homes. The first time, the gateway had sent a fourth copy, which was mended.
The second was on a loaded machine, and is not traced. No tester has tried the attempt.
