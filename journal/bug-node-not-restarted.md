Packages: console. Release: 0.4. Status: current.

# Beside a node that was not yet restarted after an upgrade, commands gave obscure errors

**Fixed.** **Found by** a model tester of upgrades.

**How it showed.** `device revoke` ended with "cannot unmarshal array" beside 0.3, and "a statement is malformed" beside 0.2.

**Cause.** Only `doctor` compared the program's version with the node's.

**Fix.** A command that works on the roster does so when it fails, and says to restart the node. It does not refuse beforehand, as a revocation may be urgent and may work.

**Test.** `TestACommandThatFailsBesideAnOlderNodeSaysToRestartIt`.

**Cost.** One more call to the node when such a command fails.
