Packages: block, console. Release: 0.6. Status: current.

# A device's first start erased the member's own folder `waiting`

**Found by** a model tester of erasure, on real processes.

**How it showed.** `keyroute join --dir D` accepted a directory that was in use. The first `keyroute run` erased `D/waiting/`, with all that was in it.

**Cause.** The node emptied that folder at each start, whoever had filled it. Set-up looked only for the seven files that it writes itself.
The same mistake was in `rescue forget` for `found/`, in the block store for `blocks/incoming/`, in `keyroute open` for `node.log`, `open.html` and `control.json`, and in the demo for `nodes.new`.

**Fix.** Set-up and `keyroute open` refuse a directory in which any name that they or the node would take is in use. That comes too late for a node that exists, and a disk can be mounted at any time.
So those three folders are no longer emptied: only plain files go whose names the node itself gives, such as `keyroute-123.tmp`.

**What was rejected.** Demanding an empty directory. The root of a disk seldom is, and `blocks/` may be mounted before set-up.

**Tests.** `TestSetUpRefusesADirectoryWhereTheNodeWouldTakeAUsersFile`, `TestAStartDeletesOnlyWhatACrashHasLeft`, `TestAStartLeavesOtherFilesOnItsDiskAlone` and `TestOpeningThePageEmptiesNoLogOfAnotherProgram`.

**Cost.** Earlier releases named their temporary files by a bare number, as a user might. If such a program crashed in its last run before the upgrade, those few files stay.
