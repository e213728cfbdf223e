Packages: backup. Release: 0.6. Status: current.

# Complete backups kept a file's old contents while its dates stood still

**Fixed. Found** by a model tester of the clients. A program wrote one mapped page before a backup and again after it. Later backups were complete, and had the old bytes. So they had for an encrypted container on exFAT, whose program puts its date back. On Windows restic compares no more than that.

**Cause.** restic reads only files whose size or dates have changed. Linux dates a file only when a clean mapped page is first written.

| Option | |
|---|---|
| Flush such files first | Narrows the window, and does nothing for a date that is put back. |
| Read everything once a week | Six backups in seven would be called complete on a guess. |
| **`--force`, always** | Chosen. Nobody records that a file has changed, so only its contents can say. |

**Cost.** Every backup, and each of its passes, reads all files. Nothing more is sent. With 3,000 files of 100 kB in the page cache, three real laptops and three busy cores, `backup now` took 3.8 s in each of three runs, and 3.6 to 4.1 s in 0.6. A cold disk was not measured. A terabyte takes hours, so the manual advises a weekly schedule for that.

**Tests.** `TestAFileThatIsWrittenThroughMemoryIsBackedUpAgain`, `TestAnEditThatKeepsAFilesDateIsBackedUp`.
