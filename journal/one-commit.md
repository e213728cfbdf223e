Packages: bucket, object. Release: 0.7. Status: current.

# One commit, and one outcome for each write

**Problem.** Plain PUT, GET and LIST held under faults, but each new look found a false answer in another kind of write. A record of requests on 0.6 found five, two of which removed an acknowledged write:

| Find | Cause |
|---|---|
| A copy onto itself from `versionId=null` undid a racing write | The guard went by the record's name, and a version has another. |
| A repeated conditional delete by id deleted a later write | That path gave its write no ID. |
| A repeated copy got 404 once its source's version or bucket was gone | A list of errors to hold back lacked those two. |
| A repeated PUT got 507 for its own bytes | The blocks refused before anybody looked for the first attempt. |
| Two conditional deletes of one version both won | An absent version was skipped before the condition. |

All five are a rule that one path had and another lacked. There were four functions that wrote to the index, and "it may have taken effect" was carried by wrapping errors, at 35 calls.

## The outcome

The index's client returns applied, refused or unknown, as only it knows what has been sent. `bucket.Commit` is its only caller, which the linter enforces.

| Option | Verdict |
|---|---|
| Return the outcome from every function between `Commit` and `s3` | Each step after a commit would have to pass it on. That is the forgotten wrapper again, with a type. |
| A tally for each request, which each commit notes, and which judges the request's error once | Chosen. A step that forgets something errs towards "unknown". Only the commits that are no effect need a mark. |
| Return the bare cause beside the outcome | Loops that retry on their own errors would take them for proof that nothing was sent. So an unknown outcome has an error type of its own. |

Moving the rescue's writes onto the path showed one more fault, by reading. Such a write is safe only under the stamp that was reserved before the policy was read, yet a bar made it go on under a later one. It is now bound to its stamp.

## Repeats

| Option | Verdict |
|---|---|
| The gateway remembers its answers | It fails after a crash, and at another gateway, which is when repeats come. |
| A seat's trace returns the summary | Traces are unsigned and compared for equality, and a summary lacks the checksums and the changes to finish. |
| Read the signed record from the history, where a guest sees its own | Chosen. It needs no new call. |
| End the epoch before refusing a repeat for a missing source, so that no earlier attempt can still land | It would let any client hold up a partition. Such a repeat gets 409 or 503, unless this gateway has refused all earlier attempts. |

Blind writes carry their ID too. So an SDK's repeat of a plain PUT no longer replaces what has been written since, which Amazon S3 does not promise.

A model tester then broke the first version in two ways. An attempt that a relay had held up took effect after its repeat had got 412, so a gateway now drops an attempt once it has seen a later one.
And repeats of a bucket's creation, deletion and versioning were made again, over later changes. Those now have IDs in the policy's trail, and a new upload's id follows from its request's name.

**The 409 with no rival.** An unmarked conditional write keeps a note until its answer has been sent. A client could read that answer, close its connection and send the same request before the note was dropped, and so take it over.
A like request now waits up to a second for the first to end. Dropping the note first would let a crash lose both the note and the answer. The cause was found by reading, and `TestALikeRequestIsARepeatOnlyIfTheFirstEndsUnanswered` plays that order.

## Cost

On the virtual clock, with three seats, a first plain PUT takes 2 round trips to the seats, as before. A repeat takes 3, where it took 2 and wrote again.
A record of a named write has an ID of 11 bytes. A PUT that is refused and may be a repeat is read to its end, to learn its ID.

**Tests.** `TestARepeatIsNeitherRefusedNorMadeAgain` plays 14 kinds of write, by 8 events in between, for an owner and a guest in 3 kinds of bucket, at two gateways. On the code before, 42 of its 48 cases fail.
`TestACopyOntoItselfUndoesNoWriteUnderAnyName` and `TestOnlyOneOfTwoConditionalDeletesWinsUnderAnyName` are for the names of an object.
