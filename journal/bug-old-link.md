Packages: s3. Release: 0.4. Status: open.

# A version 2 link can outlast seven days

**Found** by a model tester of the clients. A link with a version 4 signature lasts at most 7 days. One with version 2 lasts as long as its maker has signed for, as on Amazon S3.

**Cause.** Such a link says when it expires, but not when it was made.

**No bound is possible while boto3's default links work.** The link is a function of the key, the request and the second of expiry. So one that was made on day 0 for 30 days is the same bytes as one that was made an hour before that expiry, for boto3's default of an hour.
Making a link involves no gateway, so the gateway's state is the same in both cases too. It must open both, or neither. That holds for a bound of any length.

| Tried or considered | Result |
|---|---|
| Refuse a link that has over 7 days left, as 0.4 did | It failed when it was made, and opened the object from day 23, when its maker thought it dead. |
| Also record each refused link, as 0.4 did | That misses a link which nobody tries early. The links that 0.4 recorded are still refused. |
| Count 7 days from its first use | That misses the same link, and ends links that 0.5 promised would work. |
| Take version 2 links only if a setting allows them | boto3's default links and `s3cmd signurl` stop working. |

**What holds.** A link ends when its maker said, and [its holder cannot move that time](bug-v2-link-reads-another-object.md). Removing its key ends it sooner.

**Tests.** `TestAVersion2LinkWorksForAllOfItsTermAndNoLonger` and `TestAVersion2LinkThatWasRefusedNeverWorks`.
