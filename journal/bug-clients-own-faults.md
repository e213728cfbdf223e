Packages: s3. Release: 0.4. Status: open.

# Three clients lose data or give up, though the gateway answers rightly

**Impossible to fix in the gateway for s5cmd and s3fs, and not tried for the C++ SDK.** The manual [names all three](../docs/members/s3.md#faults-of-clients), with those of [JavaScript's SDK](bug-js2-plain-end.md) and [Python's s3fs](bug-fsspec-never-ends.md).

**Test.** `TestS3cmdKeepsAFileThatItMovesOntoItselfWithNewMetadata` is the expected failure, with s3cmd 2.4, for [a fourth fault of this kind](bug-s3cmd-mv-onto-itself.md). It does not fail if another version keeps the file. The three below have no test.

**Found by** a model tester of the clients.

| Client | How it shows | Why the gateway does not mend it |
|---|---|---|
| s5cmd 2.3 | With two of three laptops asleep, `sync --delete` printed the 503 and deleted every local file. With `--exit-on-error` it did too. At a restart, `cat` wrote 1 MB of 12 and exited with 0. | An outage can only be told as an error, and a crash can only break the connection. |
| s3fs 1.90 | `truncate` of a closed file sends one PUT of zeros, and no GET. | That is a valid request to store zeros. |
| Amazon's C++ SDK, in pyarrow 25 | A copy of 40 MB at 20 Mbit/s failed with "Operation too slow". Nothing was lost. | It wants a byte each second, and signs come every 22 s. A longer time-out was not run. |

**Now [a limit](../docs/limits.md#clients-own-faults).** `e2e/testdata/against_minio.py` ran it against MinIO 2025-01-20 on loopback. s3cmd 2.4.0 moved a file onto itself, exited with 0, and the file was gone. s3fs 1.90 shortened a file to eight zeros.
While MinIO refused its listing with 429, s5cmd 2.3.0 deleted all 20 local files and exited with 0. The manual's other faults of clients were not run there.

**Rejected.** Refusing these clients by their `User-Agent`. It would stop their commands that work, and any of them can send another.
