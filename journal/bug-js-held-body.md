Packages: s3. Release: 0.4. Status: current.

# JavaScript's SDK stalled for minutes, and lost uploads, on a healthy line

**Fixed.** It came with the fix of [silent-timeout](bug-silent-timeout.md), and was never released. **Found by** a model tester of the clients.

**How it showed.** With client-s3 3.700 at 20 Mbit/s, parts sat for two minutes and got `RequestTimeout`. Of three films of 60 MiB, none was stored.

**Cause.** Every SDK but Java's was held with an unfinished `100 Continue` until the line had room. This one waits a second, and then never sends its body.

**Fix.** Only clients that were seen to bear it are held: botocore, rclone, and Go's and Ruby's SDKs. Any other SDK gets a whole `100 Continue` within 0.4 s, even if the index is slow, and its body is read at the line's pace. It still gets signs of life.

**Test.** `TestAnSDKThatDoesNotWaitIsInvitedWithinASecond`. The tester's script stored one film and three, with no time-out.

**Cost.** Such uploads share the line's turns, where they used to start in order. On a full line one can be left sending for over a minute, so an SDK with a time-out on sending may fail. That was seen [only in a test](changed-tests.md#from-a068ad8-to-cd5a63c).

**Tried and undone.** Not holding rclone either. With 128 files of 3 MiB at 20 Mbit/s it took as long, but the gateway's peak memory was 204 MB, not 112.
One run of three, on busy cores, also had 13 answers of 503, whose cause was not found. Every file was stored.
