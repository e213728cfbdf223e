Packages: s3. Release: 0.6. Status: current.

# Some headers got 200 and were not honoured

**Found** by a model tester of the clients. Each had a cause of its own.

| Request | Before | Now |
|---|---|---|
| A copy with `x-amz-website-redirect-location`, and the directive `COPY` | It got its source's, with all other attributes. | It gets the request's, or none, as on S3. |
| A Complete with another `x-amz-checksum-type` than its upload | The request's type won. If the parts could not be joined so, the object had no checksum. | 400 `BadDigest`, and the upload stays open |
| A copy with an empty condition or range on its source, or a date that cannot be read | That counted as none. | 400 |
| A checksum's value on a copy, or on the start of an upload | Nothing read it. | 501 |

**Cost.** A copy no longer inherits a redirect.

**Test.** `TestAHeaderOfACopyOrACompleteIsHonouredOrRefused`.
