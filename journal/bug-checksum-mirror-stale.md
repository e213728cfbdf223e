Packages: console. Release: 0.6. Status: current.

# The advised `rclone sync --checksum` kept old bytes

**Found by** a model tester of the clients.

**How it showed.** The aws cli stored a file of 9 MB, and later another of the same size. The mirror exited with 0, and kept the first.

**Cause.** An object that was sent in parts has no MD5, unless rclone sent it. `--checksum` then compares sizes alone.

**Fix.** The advice is a plain `rclone sync`, and then one with `--checksum`. The first copies whenever dates differ, in either direction, so a slow clock does not mislead it. The second finds a change that kept its date. A file in parts that keeps both size and date shows only in `rclone check --download`, which the recipe ends with.

**Tests.** `TestTheManualsMirrorsCopyAChangeOfTheSameSize`, which runs the manual's own lines.

**Cost.** A second pass.
