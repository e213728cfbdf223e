Packages: gateway. Release: 0.4. Status: current.

# s3fs could not store 50 MB over a line of 1 Mbit/s

**Fixed** at that speed.

**Found by** a model tester of the gateway's fixes, whose run never ended.

**How it showed.** With default settings, `cp` into the mount failed after 17 to 25 minutes, in 4 runs of 4. Two of the four parts were stored, and a dozen tries timed out. At 2 Mbit/s it passed, and so it did with `parallel_count=1` or `readwrite_timeout=900`.

**Cause.** s3fs gives up two minutes after its kernel last took a byte, and can be given [no sign](bug-java-expect.md). The gateway read up to six blocks of each part that could only wait for the line.
With the kernel's 4 MiB that was a whole part, so the client's time ran while little of the part had been sent.

**Fix.** The body of a client that gets no signs is read only while none of its blocks waits for a turn.

**Test.** `TestAClientThatGetsNoSignsFinishesItsPartsOnANarrowLine`. The tester's script passed 4 runs of 4, in 497 to 844 s, with one to four tries timed out.

**Cost.** None was seen: restic stored and checked 70 MB over that line in 617 s, with the fix and without.

**Left.** What the client's kernel holds must still cross in its time. On a slower line, or a shared one, s3fs needs a longer `readwrite_timeout`.
