Packages: s3. Release: 0.6. Status: current.

# Some reads that boto3 signs with SigV2 were refused

**Fixed for reads. Found** by a model tester. GetObjectRetention, GetObjectLegalHold, GetObjectAttributes and GetBucketEncryption got 403 `SignatureDoesNotMatch`.

**Cause.** boto3 signs only the parameters on an old list, so for `?retention` it signs the bare path. The gateway demanded every parameter but those that only shape a listing.

**Fix.** A GET that is signed in its header may leave out the seven selectors that boto3 does. A link must still sign them.

**Test.** `TestReadsAsBoto3SignsThemWithVersion2` fails without the fix.

**Cost.** Whoever overhears a SigV2 GET can read those facts of the same object or bucket for 15 minutes, in which they could already repeat the GET.

**What is left** is `sigv2-refuses-some-settings`. boto3 signs DeleteBucketEncryption just as DeleteBucket, and PutObjectLegalHold just as PutObject. To take those would let one write's signature open another, so they are refused, now with the true reason: `TestAVersion2SignatureOfOneWriteOpensNoOther`. `TestALegalHoldAsBoto3SignsItWithVersion2` is the expected failure.
