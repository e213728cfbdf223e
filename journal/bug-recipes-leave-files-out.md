Packages: console. Release: 0.6. Status: current.

# The recipes for mirrors left files out

**Fixed. Found** by a model tester of the clients, who ran them word for word. Both rclone and s3cmd left a linked folder out, and exited with 0. rclone also left out one of two names that differ only in how an accent is written, and its check found no difference. s3cmd left out a name in Latin-1 with no word.

**Cause.** Those are the clients' defaults.

**Fix.** The recipes pass the flags that follow links and keep names apart. s3cmd has none for names that are not UTF-8, so its recipe ends with a command that fails on one.

**What failed.** The flags cannot go into `keyroute settings`: a sync into a folder would then delete behind its links. So the old commands still leave those files out. One pipe for both checks hid `find`'s status, as a second model tester showed, so they are two lines.

**Test.** `TestTheManualsMirrorsLeaveNoFileOutUnsaid` runs the manual's lines.
