Packages: s3. Release: 0.4. Status: current.

# If the node stopped during an upload to a link, `curl -f` exited with 0

**Found by** a model tester of the clients. It came with the fix of [silent-timeout](bug-silent-timeout.md). Nothing was stored, in 2 runs of 2.

**Cause.** curl 7.88 took the end of the stream for the end of an unfinished `100 Continue`, and 100 is no failure.

**Fix.** Such a connection [is reset](bug-aws-spins.md), and curl [gets no slow answer at all](bug-java-expect.md).

**Tests.** `TestAnInterimAnswerThatBreaksOffResetsItsConnection` and `TestAClientThatIsNoSDKIsInvitedOnceAndWhole`. The tester's script passes. There is no further cost.
