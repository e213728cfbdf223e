Packages: object. Release: 0.4. Status: current.

# After a Complete was cut off, its repeat stored nothing, and an Abort stored the upload

**Found** by a model tester of the fixes to writes. It came with the first fix of [abort-and-complete](bug-abort-and-complete.md). A client hung up during Complete. If it then deleted the key and completed again, it got 200 and no object.
If it changed the old object's metadata and aborted, the Abort stored the upload over that change.

**Cause.** The ending fixed the object's version, and whoever came next stored the object under it, however late.

**Fix.** The ending names only the list of parts. Each Complete stores the object under a version of its own, which it reserves before it reads the upload. So a repeat outranks what came before it,
and nothing that followed another Complete's answer. No other request stores the object.

**Test.** `TestACompleteThatIsCutOffAndRepeatedStoresItsObjectOnce` and `TestAnUploadWhoseCompleteWasCutOffEndsWithoutReplacingALaterWrite`, at every call to the index.

**Cost.** After a Complete that was cut off, a new part or another list of parts gets 503. An Abort waits 5 s, ends the upload and answers 503, since it cannot tell that the Complete has stopped. Its retry gets `NoSuchUpload`.
