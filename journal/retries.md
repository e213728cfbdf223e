Packages: object. Release: 0.5. Status: current.

# Retries that the search cannot reach

**The problem.** A retry [searches the history](index-compare-and-swap.md#a-retry-that-cannot-be-traced) for its first attempt. Reading the code showed five ways past that, and each now has a test.

| The retry | What happened |
|---|---|
| Its search ran out, and its condition held again | It was written twice. |
| The owner had had the history forgotten | The search found nothing, and took that for proof. |
| It was a copy, and its source had changed | Its write's ID came from the contents, so it searched for another write. |
| It was a copy with a condition on its source | It got 412 before any search. |
| Its client gives requests no name | It got 412 for its own write. |

**The options.**

| Option | Why not, or why |
|---|---|
| Give 409 whenever a search runs out, and change nothing else | Most retries follow a `SlowDown`, which wrote nothing. A guest's would then fail on any key that has had a plain write. |
| Take a nameless request's ID from its contents | Every rival for a lock file with fixed contents would get 200 or 409, and never 412. |
| Answer a nameless repeat with 200 | It may be a rival, who would then believe that it holds the lock. |
| **The gateway remembers its clients' attempts** | Chosen. SDKs number them, so it knows if it has seen them all, whether any sent a record, and after which stamp. |

A search is now needed only if a record was sent or an attempt went unseen, so its bound of 64 old writes has gone. One that runs out always gives 409.
A nameless conditional write has a note until its answer has been flushed. The note is an empty file, since a crash is what most often loses an answer on loopback.
A Complete needs no memory: an earlier one can have stored the object only if the upload already had an ending.

What is left is [a limit](../docs/limits.md#unmarked-retry). One test's case changed: an owner's write behind 90 old ones was "cannot tell", and is now found.
