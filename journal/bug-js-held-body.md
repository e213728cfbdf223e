# JavaScript's SDK stalled for minutes, and lost uploads, on a healthy line

**Fixed.** It came with the fix of [silent-timeout](bug-silent-timeout.md), and was never released. **Found by** a model tester of the clients.

**How it showed.** With client-s3 3.700 at 20 Mbit/s, parts sat for two minutes and got `RequestTimeout`. Of three films of 60 MiB, none was stored.

**Cause.** Every SDK but Java's was held with an unfinished `100 Continue` until the line had room. This one waits a second, and then never sends its body.

**Fix.** Only clients that were seen to wait are held: botocore and Ruby's SDK. Any other SDK gets a whole `100 Continue` within 0.4 s, even if the index is slow, and its body is read at the line's pace. It still gets signs of life.

**Test.** `TestAnSDKThatDoesNotWaitIsInvitedWithinASecond`. The tester's script stored one film and three, with no time-out.

**Cost.** Uploads by rclone and Go's SDK now share the line's turns, where they used to start in order.
