Packages: console. Release: 0.6. Status: current.

# The recipe's `s3cmd sync` stored one file under another's name

**Found by** a model tester of the clients.

**How it showed.** Files were renumbered, and mirrored again. One name then had the wrong contents, and s3cmd exited with 0.

**Cause.** s3cmd spares uploads by copying within the bucket, and copies from a name that it has just overwritten. Each request is valid.

**Fix.** The recipe uses `s3cmd put --recursive`, and says why. s3cmd itself is unchanged.

**Tests.** `TestTheManualsMirrorsCopyAChangeOfTheSameSize`, which runs the manual's own lines.

**Cost.** That sends every file each time.
