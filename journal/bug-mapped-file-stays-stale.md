# Complete backups keep a file's old contents after a write through mmap

**Open. Found** by a model tester of the clients. A program wrote one mapped page before a backup and again after it. Later backups were complete, and had the old bytes.

**Cause.** Linux dates a file only when a clean mapped page is first written, and restic reads only files whose size or dates have changed.
To flush such a file first would only narrow that. restic cannot be told to read just some files again, and to read all of them takes hours. No fix has been tried.

**Test.** `TestAFileThatIsWrittenThroughMemoryIsBackedUpAgain` is the expected failure.
