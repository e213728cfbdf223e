Packages: s3. Release: 0.4. Status: current.

# aiobotocore reported uploads as saved that were never sent

**Found by** a model tester of the gateway's fixes. The first fix of [aws-spins](bug-aws-spins.md) caused it, and it was never released.

**How it showed.** Five of ten uploads at once over 20 Mbit/s returned with no error and the status 0.

**Cause.** A waiting client that called itself botocore got extra spaces before `100`. aiobotocore has that name and another parser, which took the line for a final answer.

**Fix.** The interim answer is valid HTTP, and the same for every client.

**Test.** `TestASlowInterimAnswerIsValidAndLongSaysNothing`. There is no cost.
