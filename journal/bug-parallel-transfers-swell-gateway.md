Packages: object. Release: 0.6. Status: current.

# A client's parallel transfers could take a gateway to the bound on its memory

**Found** by `TestLargeFile`, whose bound is 150 MB.

**Cause.** On a fast line, a gateway lets 22 more blocks be on their way, so that one request can keep the line busy. Ten requests got those on top of the 30 that they had already, beside a full cache.

**Fix.** The further blocks are given only while all requests together have fewer than a lone one may. The block that each is delivering counts too, and the same bound holds for the 20 spare blocks.

**What failed.** With 12 spare blocks in place of 20, a PUT in `TestAnEveningOnShapedLines` took 2.4 s, in the one run. Requests that join it add their own until its further blocks have arrived.

| `go test ./e2e -run TestLargeFile`, on a busy machine | Cores | The gateway's peak, MB |
|---|---|---|
| Before | 3 | 150, 138, 136, 141 |
| With only the first sentence of the fix | 3 | 131, 130, 131, 130, 133 |
| The same | 32 | 151, 153, 154, 157 |
| With all of it, under less load | 32 | 126, 128, 129, 127 |

**Cost.** Ten parallel downloads have 22 blocks on their way in place of 52. Fast lines with long delays were not measured.

**Test.** `TestManyRequestsOnAFastLineHoldNoMoreBlocksThanOneMay`.
