Packages: repair. Release: 0.6. Status: current.

# An attempt at repair's open bugs

Commit c329ac4e made several fixes at once, and the next commit took them back, as `TestStatusFollowsTheCopies` failed twice with them. A model tester had run one case on them, which held.
They were then judged one by one.

| Bug | The attempt | Outcome |
|---|---|---|
| [`repair-blocked`](bug-repair-blocked.md) | Passes over a sleeping heir, and counts a quota's shares among the hosts with room | In |
| [`status-overclaims`](bug-status-overclaims.md) | Says what was not checked | In |
| [`copy-takes-double`](bug-copy-takes-double.md) | Completes a half-cloned block in its own volume | In, as part of a fix |
| [`awake-copies-not-asked`](bug-awake-copies-not-asked.md) | A retry asks every awake laptop | In, as part of a fix |
| `last-byte`, `spread-films`, `spoilt-lending-and-parity` | Expected failures | In |
| [`late-third-copies`](bug-late-third-copies.md) | The gateway keeps its last 16 MiB, and sends a third copy if both holders sleep | Out: see below |
| `host-fakes-copy` | Urges a host that differs to fetch one old block, and challenges it on that | Out. A host that fetches only that block passes. And by reading, if the index is slow to answer, it sends deleted blocks back to honest hosts. |
| `lid-closes-on-a-download` | Asks the holders about every block of a range of over 2 MiB | Out. It adds calls to every large download, and does not help if a lid closes later. |

**Why the test failed.** It pauses a block's three holders, resumes them, removes their files, and expects a loss. It found three copies instead.
The first time, the gateway had sent a fourth copy to a stand-in. The second time, it most likely sent its kept block to the third holder, which it saw awake first.

That was not reproduced in about 40 runs on busy cores. But in all 16 runs that logged it, the gateway looked at its kept block only 0.6 to 3.3 s before the files went, and it looks every 2 s.
No other part of the attempt holds a block's bytes.
