Packages: s3. Release: 0.4. Status: current.

# Over a long path, `aws s3 sync` exited with 0 and files missing, with no fault

**Fixed for a gateway on Linux.** **Found by** a model tester of the clients.

**How it showed.** Through a relay with small buffers and a round trip of 0.7 s, 2 or 3 of 20 files of 7 MiB were missing.

**Cause.** The first sign reached botocore after its second of patience, so it sent its body without leave. The gateway read none until its turn. The client, stuck in sending, saw no signs, and [lost its time-out](bug-silent-timeout.md).

**Fix.** Every 2 s the gateway asks the kernel whether a held client has sent anything. If so, the body goes to `waiting/`. With no room there, it is read ahead as an invited one is.

**Test.** `TestAHeldClientThatSendsAnywayIsNotLeftSending`. The tester's script stored 20 of 20, each at its first try. No test has the case without room.

**Cost.** Such bodies pass through the device's disk.

**Left.** Only Linux is asked. Other systems' calls could not be run.
