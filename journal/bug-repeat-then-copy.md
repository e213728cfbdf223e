Packages: object. Release: 0.4. Status: current.

# After a repeated Complete, an object's metadata could not be changed while a laptop slept

**Found** by a model tester of the later fixes. It came with the fix of [half-completed](bug-half-completed.md). Nothing was lost.

**To reproduce.** Of three homes, shut one's lid. Complete a multipart upload, and send the Complete again, as an SDK's retry does. Each copy of the object onto itself then got 503.

**Cause.** A Complete reserved a version of the object before it read the upload, so a repeat or a refusal left a version that no write used.
A [copy onto itself](bug-self-copy.md) takes that for a failed write, and must then hear from every seat.

**Fix.** A Complete reads first, and reserves only if the upload is open and the parts match. It then reads the upload again, so its version still outranks nothing that followed another Complete's answer.

**Test.** `TestACompleteThatStoresNothingLetsMetadataChangeWhileASeatSleeps`. `TestAGuestWhoMayOnlyReadIsDeniedEveryComplete` guards the refusal that the reservation gave.

**Cost.** One more round for each Complete that stores an object.

**Not done.** By reading, a Complete still leaves an unused version if its checksum is wrong, or if another request ends the upload while it runs.
