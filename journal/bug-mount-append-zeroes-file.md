# With the recipe for `rclone mount`, an append could destroy the file

**Found by** a model tester of the clients.

**How it showed.** A line was appended during an outage, and the file's old bytes were later stored as zeros. With no outage, a file that another program had just replaced was read, and appended to, at its old length.

**Cause.** rclone's cache stores a file of which it could fetch only a part. It also believes a listing for five minutes.

**Fix.** The recipe turns the cache off, so that rclone refuses to change a part of a file. It believes a listing for one second.

**Tests.** None in CI, which has no `fusermount3`. The recipe was run by script.

**Cost.** Files cannot be edited in place, and folders are listed more often. A read within two seconds of a replacement can still be cut off.
