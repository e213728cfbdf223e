Packages: object. Release: 0.6. Status: current.

# A Complete that was repeated after 30 days replaced a later write

**Found** by a model tester of the core. A gateway died between storing an upload's object and closing the upload. The key was overwritten, and no gateway expired the upload. After 30 generations, a repeat put the upload back.

**Cause.** The seats forget an upload's ending with all other tombstones. The repeat agreed on a new one, and searched for its write only above that.

**Fix.** An ending is no older than the youngest part that it names. If all of a Complete's parts are 29 generations old, the upload expires, and the answer is `NoSuchUpload`.

**Cost.** An `upload_expiry` of over 29 generations no longer counts.

**Test.** `TestACompleteThatIsRepeatedOnceItsEndingIsForgottenReplacesNothing`.
