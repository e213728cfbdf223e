Packages: s3. Release: 0.4. Status: current.

# Six small ways in which S3's answers were wrong

**Found** by a model tester of the clients, three of them by reading. Each was reproduced by its test.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| An upload that asked for a checksum ended with none, if its parts carried another or none | Parts were summed only as their own requests asked | A part also gets its upload's | `TestAnUploadGetsItsChecksumWhateverItsPartsCarry` |
| A link that pinned the SHA-256 of an empty body took any bytes | An exception for the JavaScript SDK covered every algorithm | It covers CRC32 alone | `TestALinkThatPinsTheEmptyBodyTakesNoOther` |
| A copy onto itself that only asked for a checksum got 400 | It counted as no change | It is made | `TestACopyOntoItselfMayOnlyAddAChecksum` |
| GetObjectAttributes ignored `If-` headers | Only GET and HEAD applied them | It applies them | `TestGetObjectAttributesHonoursConditions` |
| A key with U+0001 or U+FFFF could not be uploaded in parts | Answers repeated it, and so were no XML | They leave it out | `TestAKeyThatXMLCannotHoldSpoilsNoAnswerOfAnUpload` |
| A web page's preflights kept abandoned uploads from expiring | Each name that it asked for pushed a bucket out of the gateway's memory | Reading a setting keeps no bucket | `TestAsksForSettingsPushNoUploadOutOfTheSweep` |

**Cost.** A part whose request lacks its upload's checksum is summed once more.

**Not done.** A batch delete cannot name such a key, as XML has no way to write it. `--acl private` gets 200 in a shared bucket, as it does on S3 under a bucket policy; the manual says that it ends no sharing.
