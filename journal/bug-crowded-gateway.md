Packages: s3. Release: 0.4. Status: open.

# A backup lost files beside a program that kept adding requests

**Fixed for programs that differ in key, `User-Agent` or machine. Tried for the rest,** and dropped.

**Found** in the manual, which admitted it. In a test, a restore beside such a program lost all of its 512 files.

**Cause.** A retry was held until the whole gateway had stopped refusing new requests, and the other program never let that happen. It could also take all 256 places.

**Fix.** Retries are held for each program apart, by access key, `User-Agent` and address. Programs that run up to 128 requests share 128 further places.

**Tests.** `TestARestoreLosesNothingBesideAProgramThatKeepsAddingRequests`, `TestARestoreLosesNothingBesideTheSameProgramOnAnotherMachine`, `TestAProgramThatFillsThePlacesShutsOutNoOther`. It was not run on real processes.

**Cost.** A gateway may have 384 requests in progress.

**Limit.** Two programs on one machine, with one key and one `User-Agent`, are one to the gateway. If together they ask for more than there is for ever, some requests must be refused for good, and nothing shows whose.
`TestARestoreLosesNothingBesideTheSameProgramOnItsOwnMachine` is the expected failure.

**Tried.** Telling programs apart by bucket too, on the virtual clock. The flood asked for 20 reads a second, of a store that served 10, and the restore had a bucket of its own.

| Told apart by bucket | The flood's buckets | Files lost, of 512 | The flood's median wait | Most of its requests at once |
|---|---|---|---|---|
| no | 1 or 8 | 512 | 1.6 s | 169 |
| yes | 1 | 0 | 1.6 s | 170 |
| yes | 8 | 0 | 62 s | 1,062 |

A program that floods several buckets looks like several modest ones. It then gets no quick refusal, and would fill the gateway's 1,024 connections, which shuts every program out. Connections and processes can be multiplied in the same way.

**Now [a limit](../docs/limits.md#crowded-gateway).** `e2e/testdata/against_minio.py` ran it against MinIO 2025-01-20 on loopback, which was allowed two requests at once, beside six slow readers with the same key. The aws cli stored none of 20 files, and said so.
