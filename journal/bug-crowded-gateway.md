# A backup lost files beside a program that kept adding requests

**Found** in the manual, which admitted it. In a test, a restore beside such a program lost all of its 512 files.

**Cause.** A retry was held until the whole gateway had stopped refusing new requests, and the other program never let that happen. It could also take all 256 places.

**Fix.** Retries are held for each program apart, by access key, `User-Agent` and address. Programs that run up to 128 requests share 128 further places.

**Tests.** `TestARestoreLosesNothingBesideAProgramThatKeepsAddingRequests`, `TestARestoreLosesNothingBesideTheSameProgramOnAnotherMachine`, `TestAProgramThatFillsThePlacesShutsOutNoOther`. It was not run on real processes.

**Cost.** A gateway may have 384 requests in progress.

**Limit.** Two programs on one machine, with one key and one `User-Agent`, are one to the gateway. If together they ask for more than there is for ever, some requests must be refused for good, and nothing shows whose.
`TestARestoreLosesNothingBesideTheSameProgramOnItsOwnMachine` is the expected failure.

**Rejected,** by reasoning. To tell programs apart by bucket, connection or process would make one that floods many of those look like many modest ones. Its retries would then all be served, and every answer would be late.
