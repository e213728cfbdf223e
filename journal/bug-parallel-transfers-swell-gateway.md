# A client's parallel transfers could take a gateway to the bound on its memory

**Found** by `TestLargeFile`, whose bound is 150 MB.

**Cause.** On a fast line, a gateway lets 22 more blocks be on their way, so that one request can keep the line busy. Ten requests got those on top of the 30 that they had already, beside a full cache.

**Fix.** The further blocks are given only while all requests together have fewer than a lone one may. Requests that join it add their own until its further blocks have arrived.

| `go test ./e2e -run TestLargeFile`, on three cores of a busy machine | The gateway's peak, MB |
|---|---|
| Before | 150, 138, 136, 141 |
| After | 131, 130, 131, 130, 133 |

**Cost.** Parallel downloads have 32 blocks on their way in place of 52. The test's download took 2.9 to 4.5 s before, and 3.3 to 5.5 s after, under a load that varied. Fast lines with long delays were not measured.

**Test.** `TestManyRequestsOnAFastLineHoldNoMoreBlocksThanOneMay`.
