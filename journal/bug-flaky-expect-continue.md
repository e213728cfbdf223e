Packages: s3. Release: 0.6. Status: current.

# A test left an upload under way for the next one

**Found by** a run of CI, once, under load.

**How it showed.** In `TestS3FromOutside`, the case after `ExpectContinue` could not delete the bucket that it had just emptied.

**Cause,** by reading. That case hangs up on an empty PUT, which is whole, and may be stored after the next case's listing.

**Fix.** It deletes that key, which shuts the PUT out. No assertion has changed.

**Cost.** None in the product.
