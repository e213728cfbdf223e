Packages: lab. Release: 0.4. Status: current.

# The lab's client took an interim answer for the answer

**Found by** `TestFaultsUnderLoad` on two cores, as wrong bytes, soon after the gateway began to send [signs of life](bug-silent-timeout.md).

**Cause.** The load generator reads replies from the socket itself. It took `100 Continue` for the end of a request that had waited 22 s, and every later reply on that connection for the next request's.
HTTP/1.1 requires a client to skip interim answers. The witness, and the real clients that were tried, do.

**Fix.** So does the generator. No limit of the test changed. Hand-written clients can make the same mistake, so the gateway sends an interim answer [only to those known to skip it](bug-s3cmd-interim.md).

**Test.** `TestAnInterimAnswerIsNotTakenForTheAnswer`, which fails without the fix.
