Packages: s3. Release: 0.4. Status: current.

# A clean stop of the node made the aws cli exit with 0, with a file missing or short

**Fixed.**

**Found by** a model tester of the clients, who once saw `aws s3 cp KEY -` exit with 0 and give other output than the object at a restart. That run was not kept, so this is its likely cause and not a proven one.

**How it showed.** The laptops were paused, so two tries got 503. The node was stopped cleanly during the third. The cli 2.36.47 exited with 0: a download to standard output gave no bytes of 7 MB, and an upload stored nothing.

**Cause.** A stop gave requests 2 s and then closed their connections. The cli loses the error if its last try ends that way before a status: `_is_precondition_failed` in its `results.py` reads a `response` that is `None`.
No other cause was found: across 93 random stops and kills, 768 such downloads gave 752 right outputs and 16 reported failures.
The cli does report a body that breaks off (3 runs of 3), a refused connection and a 503.

**Fix.** After those 2 s, every request that is left gets 503. With the same script both commands exit with 1, and say that the gateway is stopping.

**Test.** `TestAStopRefusesTheRequestsThatWait`.

**Cost.** A stop can take 4 s longer, as [a slow body is drained first](bug-stop-while-sending.md).

**Left.** A crash or a pause can say nothing, and nor can a stop to a request that arrives in the instant in which the port closes. That is [silent-timeout](bug-silent-timeout.md).
