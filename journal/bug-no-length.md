Packages: s3. Release: 0.4. Status: current.

# A PUT that declared no length got 200, and emptied the object

**Found** by a model tester of the clients, with an upload link and hand-written HTTP. Release 0.3 has it too.

**Cause.** HTTP takes such a request to have no body, and net/http reports its length as 0.

**Fix.** An object or a part with no `Content-Length` gets 411, as on S3.

**Test.** `TestAPutThatDeclaresNoLengthLeavesTheObject`.

**Cost.** `curl -X PUT` with no data must add `-H 'Content-Length: 0'`.
