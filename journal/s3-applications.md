Packages: s3. Release: 0.3. Status: current.

# Applications that work on other S3 servers

## The problem

Each of these was tried as a member would: a link to a film in Chromium, upload links from the two AWS JavaScript SDKs, an upload
from a page, bucket browsers, and `s5cmd mv "my photo.jpg"`. All failed. The last moved the wrong object and deleted the original.

## Choices

| Case | Options | Chosen, and why |
|---|---|---|
| Media | Drop the sandbox for media types; or keep it and add `allow-same-origin`. | The second. The browser's player fetches the link again, which `media-src 'self'` refuses to a page with no origin. Keeping the sandbox means that a type such as `video/mp4, text/html`, which browsers read as a page, still runs no script. The test has that case. |
| SDK version 3 | Ignore every checksum in a query; or only the sum of an empty body. | Only the empty body's. A link that names a real checksum still refuses other bytes. |
| SDK version 2 | Lift its query parameters into headers. | That was our guess from the report, and it was not enough. Run at its defaults against any region, the SDK signs links with version 2 signatures, which we refused. Links may now carry either version. Requests signed in a header must still be version 4. |
| CORS rules | A file on the device; the member's catalog; a record in the bucket. | The bucket, so that the rules are the same on every device and end with the bucket. It costs one index read for each request that has an `Origin`, and nothing for the rest. Any page can send a preflight, so those get eight places of their own. |
| Idle connections | Raise the limit; shorten the idle time; close the longest idle when full. | The last. It is the only one that holds for any number of clients. |

## The ceph/s3-tests suite

`test_s3.py` and `test_headers.py` ran against a demo of three homes, without the tests marked as failing on AWS or as needing lifecycle
timers, logging, cloud tiers or version 2 headers. 218 of 613 passed before the last fix below, and the subset is not the one that gave 223.
Every failure outside features that answer 501 was read:

| Difference | Outcome |
|---|---|
| Its clean-up sends `x-amz-bypass-governance-retention`, and 575 tests ended in an error. | Accepted: there are no locks to bypass. |
| GetObjectAttributes listed no parts. | Fixed. |
| A read by `partNumber` has no checksum. | Left. Parts' checksums are not kept, and 10,000 of them would be half a megabyte in each record. |
| A PUT with no declared length gets 411; an unknown `Expect` gets 417; a part listed twice is refused. | Left: the first and last are what S3's reference says, and the second is HTTP's rule. |

From S3's reference alone: a 304 carries `Cache-Control`, errors name the bucket, key and request, an unknown method gets 405,
reserved bucket names are refused, a copy can take another checksum, and a repeated Complete returns the checksum.
