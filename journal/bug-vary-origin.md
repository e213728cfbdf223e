Packages: s3. Release: 0.4. Status: current.

# A script's `fetch` failed for a link that the page had shown in an `<img>`

**Fixed by reasoning:** no browser was run again. **Found by** a model tester of the clients, once, in Chromium.

**Cause.** An answer to a request with no `Origin` had no `Vary`, so the browser could use it for one that has.

**Fix.** Every read has that header.

**Test.** `TestAReadWithoutAnOriginVariesByIt`.

**Cost.** About 80 bytes in each answer.
