Packages: s3. Release: 0.4. Status: current.

# A clean stop sent no 503 to a client that was still sending slowly

**Fixed.** It is a case that the fix of [silent-stop](bug-silent-stop.md) missed.

**Found by** a model tester of the fixes.

**How it showed.** The aws cli, limited to 250 kB/s and to one try, exited with 0 and stored nothing.

**Cause.** The store went on waiting for the rest of a block. The refusal then drained the body for 3 s, and the connection was closed after 1 s.

**Fix.** A stop ends the reading of a body, and waits out the drain. The longer wait alone did not pass the tester's script.

**Test.** `TestAStopRefusesAClientThatIsStillSendingSlowly`.

**Cost.** A stop takes up to 6 s beside a slow client. One that sends nothing at all for those seconds still gets no answer.
