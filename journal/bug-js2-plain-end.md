Packages: s3. Release: 0.4. Status: current.

# A script on version 2 of JavaScript's SDK exited with 0 when an answer broke off

**Fixed as far as the gateway can.** The rest is among the [faults of clients](../docs/members/s3.md#faults-of-clients). **Found by** a model tester of the clients.

**How it showed.** The node was killed during a slow copy that had had its early 200. With aws-sdk 2.1693 on Node 20, the promise never settled, and the script exited with 0 and no copy.

**Cause.** The SDK misses a plain end of the stream inside an answer, [as was seen before](bug-js2-silent-copy.md). Against a stand-in server, `getObject` did the same, and both reported a reset.

**Fix.** For this SDK the connection is set to be reset until the answer is whole. That covers a crash, a stop and a read that fails. Other clients see no change.

**Test.** `TestOnlyAnAnswerThatBreaksOffResetsTheConnectionOfTheOldJavaScriptSDK`. The tester's script passes.

**Cost.** Two system calls for each of its requests.

**Left.** A tunnel passes no reset on. And Node misses one that arrives together with bytes: the script exited with 0 in 8 runs of 8 against a stand-in server that sent both at once.
When the real node was killed during a download, it reported the reset in 8 of 8. The rest has no test, as the suite runs no Node.
