Packages: s3. Release: 0.4. Status: current.

# An upload link that signed a header and carried it in its query got 403

**Found** by a model tester. Version 2 of the JavaScript SDK makes such links with `x-amz-acl: private`.

**Cause.** The header was among those signed, but the request did not have it, so it counted as empty.

**Fix.** A signed header that is absent takes the value of the parameter of its name, which the signature covers too.

**Test.** `TestALinkMaySignAHeaderThatItCarriesAsAParameter`. The JavaScript SDK itself was not run.

**Cost.** None.
