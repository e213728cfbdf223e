Packages: s3. Release: 0.6. Status: open.

# Uploads whose clients have gone hold the line

**Fixed in part. Found** by a model tester of overload. A program began 64 uploads of 3 MiB at 5 Mbit/s, and quit. The next upload, of 300 KB, got no answer for a minute.

**Cause.** net/http notices a closed connection only at the body's end. A write that waits for the line reads nothing, so it kept its place and sent its blocks.

**Fix.** A request with a body asks the system each second whether its client has hung up, and then ends. After the tester's resets, the next upload took 1 s.

**What is left.** A client's system sends the rest of a body before it closes the connection, so until then a plain close looks just like a client that waits. A sign of life draws a reset, but only Amazon's SDKs can be given one.
macOS and Windows are asked for the connection's state too, which has been built but not run on either.

**Cost.** One timer for each request with a body.

**Tests.** `TestARequestEndsWhenItsClientHangsUpWithItsBodyUnread`. `TestAbandonedUploadsHoldTheLine` is the expected failure, with plain closes.
