Packages: provision. Release: 0.4. Status: current.

# A second `provision` brought removed S3 keys back

**Found by** a model tester of the commands, by reading. `TestASecondRunBringsNoS3KeyBack` then showed it.

**Cause.** The command wrote the plan's S3 keys over the node's file.

**Fix.** It writes them only where there is no such file. The settings still follow the plan.

**Cost.** A key that is added to a plan later must be made with `keyroute key`.
