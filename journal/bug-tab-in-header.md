Packages: s3. Release: 0.4. Status: current.

# A tab in metadata got SignatureDoesNotMatch

**Found** by a model tester of the clients. boto3 could not store an object with a tab in a header's value.

**Cause.** boto3 and the JavaScript SDK sign a tab as a space. The gateway, like the Go SDK, signed it as it is.

**Fix.** Both spellings are tried, as two spellings of the path are.

**Test.** `TestATabInAHeaderMayBeSignedEitherWay`.

**Cost.** A wrong signature is hashed four times.
