Packages: s3. Release: 0.4. Status: current.

# An s3cmd request that took over 22 s ended the command with "100 (Continue)"

**Found** by a model tester of the fixes to writes. It came with the fix of [silent-timeout](bug-silent-timeout.md). `s3cmd sync` over 1 Mbit/s exited with 70 after its first file.

**Cause.** The gateway sent an interim answer to a client that had not asked for one. s3cmd takes the first status for the final one, as did [the lab's client](bug-interim-answer.md).

**Fix.** Only requests from Amazon's SDKs get one. At first so did any client that sent `Expect: 100-continue` and a `User-Agent`, which [broke Java's](bug-java-expect.md).

**Test.** `TestAClientThatIsNoSDKGetsNoInterimAnswerUnasked`.

**Cost.** Other clients hear nothing until their answer, and need time-outs that suit their line.
