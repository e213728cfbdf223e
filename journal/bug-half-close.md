Packages: s3. Release: 0.4. Status: current.

# A client that closed its side of the connection got status 499

**Found** by a model tester of the network, with hand-written HTTP. GET, PUT and DELETE all got it. S3 has no such status, and a 4xx suggests that a write had no effect.

**Cause.** net/http cancels a request when its client's side closes, and the gateway sent the status that it keeps for its own counts.

**Fix.** A read goes on if the close comes within 100 ms. Otherwise the answer is a 503 that says why.

**Test.** `TestAClientThatHalfClosesGetsItsReadAndAStatusOfS3ForAWrite`.

**Cost.** A read whose client leaves at once runs until its first bytes cannot be sent.

**Not done.** Such a write still fails. Its client cannot be told from one that [has given up](bug-abandoned-request.md) and written elsewhere.
