Packages: node. Release: 0.4. Status: current.

# A cancelled call could end a node as if it had been stopped

**Found by** a model tester of home networks, by reading. No part is known to have done it.

**How it showed.** In a test, a part that failed with a wrapped `context.Canceled` ended the node with no error. The program would have exited with 0, and a service manager would not have started it again.

**Cause.** Any cancellation was taken for the stop that the user had asked for.

**Fix.** It is one only if the node was stopped.

**Test.** `TestOnlyAStopEndsANodeQuietly`.

**Cost.** None.
