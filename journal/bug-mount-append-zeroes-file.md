Packages: console. Release: 0.6. Status: current.

# With the recipe for `rclone mount`, an append could destroy the file

**Found by** a model tester of the clients.

**How it showed.** A line was appended during an outage, and the file's old bytes were later stored as zeros. With no outage, a file that another program had just replaced was read, and appended to, at its old length.

**Cause.** rclone's cache stores a file of which it could fetch only a part. It also believes a listing for five minutes.

**What failed.** The recipe first turned the cache off. A second model tester then lost a file through a restart, although `fsync` had succeeded, and found empty files confirmed before they were stored.
It next mounted read-only. But a file that was replaced during a read came out as two versions joined, with rclone and with s3fs. s3fs also cut a replaced file short, and made an empty copy after an outage. Each of the gateway's answers was right.

**Fix.** The manual advises no mount, and says why.

**Test.** `TestManualAdvisesNoMount`.

**Cost.** Members have no mounted folder.
