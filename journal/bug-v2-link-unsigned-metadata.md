Packages: s3. Release: 0.6. Status: current.

# The holder of a version 2 link could add metadata

**Found** by a model tester of the clients. A link for a plain PUT took `x-amz-meta-uid=0` if the `i` was spelt as U+0130, and the object then had that metadata.

**Cause.** `http.CanonicalHeaderKey` leaves a name that is not ASCII as it is. The name so lacked the prefix `X-Amz-`, by which the signature and the check of headers go. Lowering it later gave plain ASCII.

**Fix.** A parameter becomes a header only if a real header could have its name and value. Any other gets 400, with either kind of signature. The same rule is part of the fix of [v2-link-reads-another-object](bug-v2-link-reads-another-object.md).

**Cost.** None.

**Test.** `TestALinkStoresNothingThatWasNotSigned`.
