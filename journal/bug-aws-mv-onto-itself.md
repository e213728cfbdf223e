Packages: s3. Release: 0.4. Status: current.

# `aws s3 mv --recursive` onto itself deleted every file of 8 MiB or more

**Fixed for version 2 of the cli.** **Found by** a model tester of the fix for [s3cmd's](bug-s3cmd-mv-onto-itself.md).

**How it showed.** `aws s3 mv --recursive s3://box/d/ s3://box/d` copied a file of 9 MiB onto itself in parts, deleted it, and exited with 0.

**Cause.** Only CopyObject compared the names. A part may come from its own key, as s3fs's appends and changes of a large file's metadata need.

**Fix.** The cli names its command in `User-Agent`. Any copy of its `mv` onto its own key is refused.

**Test.** `TestTheAWSCLICannotMoveAnObjectOntoItself`. The tester's script passes.

**Cost.** The cli's `mv` cannot change an object's metadata in place. Its `cp` can.

**Left.** Version 1, which was not run, is not known to name its command. The manual lists it.
