Packages: s3. Release: 0.4. Status: current.

# Dating an upload by its start made two conditions answer wrongly

**Now.** `TestAClientThatFetchedAsAnUploadBeganSeesTheChange` passes. The rest of this entry is from before that.

**One is fixed, and the other is impossible without a worse fault.** Both came with the fix of [sync-misses-edit](bug-sync-misses-edit.md). **Found by** a model tester of the fixes.

**How it showed.** With an upload of 8 s:

1. A name's only version got 412 for `If-Unmodified-Since` two seconds after its date.
2. A client fetched the old version in the second in which the upload began, and sent that answer's `Date` in `If-Modified-Since`. It got 304.

**Cause.** The record kept the end of its upload, even if it replaced nothing. And a date that equals `Last-Modified` counts as unmodified.

**Fix.** The end is kept only if a seat holds an earlier record of the name.

**Why the second stays.** That request is the same, byte for byte, as one from a client that holds the new version and sends its `Last-Modified`, which must get 304 and must not get 412.
Any date before the upload's end is one at which the old version was served, and a later one hides edits from a sync. Clients that send back `Last-Modified` or the ETag are right either way. The manual gives the rule.

**Test.** `TestANamesFirstVersionIsUnmodifiedSinceItsDate`. `TestAClientThatFetchedAsAnUploadBeganSeesTheChange` was expected to fail.

**Cost.** None known.
