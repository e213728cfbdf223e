Packages: object. Release: 0.6. Status: current.

# A read of the `null` version got 404, although the key always had one

**Found** by a model tester of the core. With versioning suspended, a GET of `null` stalled between its two rounds while another device overwrote the key.

**Cause.** The head turned `null` into an id, and that version's record was read afterwards. In between, the write had deleted it and given the name to another.

**Fix.** If `null` seems absent, the head is read again, and the search is repeated if the name has moved.
A listing of versions can still show neither of the two, as it need not show what is made or deleted while it runs.

**Cost.** A 404 for `null` takes a third round.

**Test.** `TestTheNullVersionIsFoundWhileItIsReplaced`.
