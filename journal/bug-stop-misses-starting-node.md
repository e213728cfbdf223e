Packages: launch. Release: 0.6. Status: current.

# `keyroute stop` left a starting node to run

**Found by** a model tester of stress and overload.

**How it showed.** `stop` said that the node was not running, and exited with 0. The node finished its start, and served.

**Cause.** `stop` went only by `control.json`, which a node writes at the end of its start.

**Fix.** While a node has the directory's lock, `stop` keeps asking. After two minutes with no answer it fails.

**Tests.** `TestANodeThatIsStartingIsNotCalledStopped`.

**Cost.** None.
