Packages: console. Release: 0.4. Status: current.

# A node whose disk hung never finished stopping

**Fixed.** Found by a model reviewer of the index, by reading, and then shown on a real process whose file system's driver was paused.

**How it showed.** 100 s after SIGTERM the process was still there, and had said nothing about the stop. A second signal would have ended it, but nothing sends one after `POST /v1/stop`.

**Cause.** A stop makes last commits, and every store waits for its writes before it closes. None of those has a deadline, and a system call cannot be cancelled.

**Fix.** One limit for the whole stop: after a minute the program exits with an error that names the disk. To the next run that is a crash. The same process now exits with 1 after 60 s.

**Test.** `TestAStopThatHangsEndsTheProgram`.

**Cost.** A stop that would have ended later, as in the middle of mending a large file, leaves no will. A thread that the kernel will not interrupt still keeps the process until the disk answers.

**The first fix** left out a disk that hangs while the node starts, as a model tester of the fix showed. The minute now also runs from the signal: `TestAStartThatHangsCanBeStopped`.
