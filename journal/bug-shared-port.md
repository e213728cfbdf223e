Packages: gateway. Release: 0.4. Status: current.

# Two nodes that started together could both serve one S3 port

**Fixed.** It came with the fix of [port-taken](bug-port-taken.md), and was never released.

**Found by** a model tester of the fixes.

**How it showed.** Two nodes of one user had the same `s3` address, which the second service held. In about one start of 70 both listened, and half of the reads went to the wrong one.

**Cause.** Each found that nothing answered, and then shared the port.

**Fix.** A user's nodes take turns to look and listen, by binding an abstract socket.

**Test.** `TestOnlyOneOfSeveralNodesGetsAHeldPort`.

**Cost.** Another user who takes that socket's name delays a start by 5 s, and brings the race back.
