Packages: s3. Release: 0.4. Status: current.

# Beside an upload by the aws cli on a narrow line, rclone stored no photo

**Fixed.** **Found by** a model tester of the clients.

**How it showed.** At 1.5 Mbit/s, four photos of 3 MiB timed out after five minutes on every try.

**Cause.** Bodies were invited in order, and ten parts of 8 MiB take longer than that. The aws cli can wait for ever, but no sign puts off rclone's time-out, and each try joined the back of the queue.

**Fix.** rclone and Go's SDK have a queue of their own, and the two queues take turns.

**Test.** `TestRcloneAndClientsThatCanWaitAreInvitedByTurns`. The tester's script stored all four at the first try, the last after 280 s of the 300.

**Cost.** Beside rclone, the aws cli gets only every other invitation, however many requests it runs.

**Tried and undone.** [Not holding rclone](bug-js-held-body.md), which also passed the script. But then 128 files at 5 Mbit/s took 946 s, against 701 s with a hold, probably as tries that timed out had used the line.
