Packages: s3. Release: 0.4. Status: current.

# After an empty PUT was refused, an older boto3 hung on its next one

**Found** by a model tester of the clients, with botocore 1.29. The next PUT was stored, and reported as timed out.

**Cause.** That botocore misreads a connection's next answer if an empty PUT gets no `100 Continue`. The gateway sent one only once the request had passed its checks.

**Fix.** It is sent first.

**Test.** `TestAnEmptyPutThatIsRefusedStillGetsItsLeaveToSend`.

**Cost.** None.
