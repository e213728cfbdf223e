Packages: console. Release: 0.6. Status: current.

# The recipe's `aws s3 sync` to a folder kept old bytes

**Found by** a model tester of the clients.

**How it showed.** A file changed and kept its size. The sync from the bucket exited with 0, and left the old copy.

**Cause.** Downwards, the cli passes over a newer object of the same size unless it is told otherwise.

**Fix.** The recipe has `--exact-timestamps`.

**Tests.** `TestTheManualsMirrorsCopyAChangeOfTheSameSize`, which runs the manual's own lines.

**Cost.** None.
