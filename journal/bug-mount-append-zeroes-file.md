# With the recipe for `rclone mount`, an append could destroy the file

**Found by** a model tester of the clients.

**How it showed.** A line was appended during an outage, and the file's old bytes were later stored as zeros. With no outage, a file that another program had just replaced was read, and appended to, at its old length.

**Cause.** rclone's cache stores a file of which it could fetch only a part. It also believes a listing for five minutes.

**What failed.** The recipe first only turned the cache off. A second model tester lost data through that mount too, across an outage. That script was not kept.

**Fix.** Every mount in the manual is read-only. rclone's believes a listing for one second.

**Test.** `TestManualAdvisesNoWritableMount`.

**Cost.** Nothing can be stored through a mount. A read within two seconds of a replacement can still be cut off.
