Packages: s3. Release: 0.4. Status: current.

# A read that failed after a few bytes had no status line

**Found by** the project's witness at full size: a range began 452 bytes before a block that could not be read, and the connection closed with no answer at all.

**Cause.** The status and the first bytes were still in the server's buffer when it broke the connection.

**Fix.** They are sent first, which costs nothing. [The run](witness-third-round.md).

**Test.** `TestReadThatFailsAfterAFewBytesStillSendsItsStatus`.
