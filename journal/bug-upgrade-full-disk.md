Packages: index. Release: 0.4. Status: current.

# An upgrade on a full disk cost a host its seats

Never released: it came with [format 3](bug-index-page-fault.md).

**Found by** its author, who reran the script of [full-disk-restart](bug-full-disk-restart.md) when a model reviewer asked for that.

**How it showed.** Three homes were upgraded from 0.3, one with under 200 kB free. None of 106 buckets answered until there was room. Nothing was lost. Before format 3, all answered.

**Cause.** The first start wrote a new file beside the old one, and a host that could not held no seats.

**Fix.** If that fails, a file in format 2 is used where it lies. One commit moves bbolt's list of tables, and other pages get stamps as they change. The rest are checked by their layout and their entries' checksums, as 0.3 did.
Each start tries the rewriting again. In the same script all 91 buckets then answered.

**What is left.** Until it is rewritten, such a file's old pages are not proof against [an older page](bug-stale-page.md). The files of 0.1 and 0.2 have no checksums, and need the room as they did for 0.3.

**Tests.** `TestAnEarlierFileServesUntilThereIsRoomToRewriteIt` and `TestRotInAnEarlierFileGivesNoWrongAnswer`. Half of the random histories of `TestTablesMatchAModelThroughFailuresKillsAndPowerCuts` begin with a file of bbolt's; 400 seeds passed.

**Cost.** A second way to check a page, for as long as 0.3's files must open.
