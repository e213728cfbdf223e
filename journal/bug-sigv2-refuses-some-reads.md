# Some reads that boto3 signs with SigV2 are refused

**Open. Found** by a model tester. GetObjectRetention, GetObjectLegalHold, GetObjectAttributes and GetBucketEncryption get 403 `SignatureDoesNotMatch`. With SigV4 they work.

**Cause.** boto3 signs only the parameters on an old list, so for `?retention` it signs the bare path. `v2Texts` demands every parameter but those that only shape a listing. If it took the bare path, a link to an object would also open its retention. No fix has been tried.

**Test.** `TestReadsAsBoto3SignsThemWithVersion2` is the expected failure. It signs by hand, and first shows that the four reads work if their parameter is signed.
