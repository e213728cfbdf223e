Packages: object. Release: 0.5. Status: current.

# Versions, locks and rules under faults

Scripts that share no code with the product drove real processes on loopback, on three busy cores.

## What was found

| Fault | How it showed | Now |
|---|---|---|
| A thief's rule went on after the thief was shut out | It was known | [Rules stop](s3-lifecycle.md#whose-rules-count) with their key or device |
| Under suspension an undo deleted the `null` version, which may be the original | A storm's undo changed which version was `null`, and a test then showed the loss | What an undo puts on top gets an id of its own |
| An undo said that it had put locked versions' tags back, and had not | A second plan for the same time was not empty | It puts them back |
| A version that was a copy of the one below it did not come back | By reading | It does |
| An undo told of an earlier run that there had not been | Its history had several pages, and it met its own writes | It counts only writes from before its start |
| An undo during a pass of a rule named 29 objects where 71 were still gone, and exited with 0. It saw each name once, and the rule deleted behind it. Any other writer could do the same. | Three trials | It puts the rules back first, reads the history again at its end, and exits with 1 if anything differs. Going on until nothing differs would take back writes that nobody was shown. |
| An undo's plan counted each version as an object, and repeated its key | By hand | It counts versions apart |
| A retention in lower case, or a default outside its `Rule`, got 200 and meant no lock | By hand | 400 |
| A lock until the last instant of 9999 read back in the year 10000 | By hand | It ends with 9999 |

## What held

| Trial | Result |
|---|---|
| Nine clients race through three gateways on nine keys: puts, markers, copies, deletes by id, tags, retention and suspension. One of the eight nodes is killed or paused every few seconds. | No acknowledged version was lost, none came back, and no locked one was deleted. |
| The same with generations of 5 s, and a wait until collection had taken 361 blocks down to 145 | All 191 listed versions and markers read as before. |
| Seven such storms, each undone, after the fixes | Nothing was missing, and all 21 second plans were empty. |
| 1,200 objects retagged or overwritten while two devices set rules that match them | None whose change was acknowledged expired. |
| Objects of 0.4 are locked, overwritten, deleted by id, undone and forgotten | All read back. A device three days fast ended no lock and expired nothing. |
| A writing guest, a reading guest, a read-only key and another bucket's key | Each was refused where it should be. |
| Guests' locked and multipart versions through unsharing, new keys, `history forget` and collection; or a successor, a restore and letting go | The same ids, bytes and locks |
| restic under a default lock, through `rclone purge`, `aws s3 rm` and an undo | `restic check --read-data` passed. |
| 1,200 versions of one key, purged with their bucket | An undo gave the same listing, in 24 s. |

The first try at a rescue proved nothing: two laptops whose directories had been copied went on voting, so nothing was stuck. The second emptied one's index.

## What is left

- `rescue restore --as` gives some `null` versions an id, and does not keep suspension.
- Deleting a bucket over locked versions, wrong clocks on laptops and malformed forms were left to the packages' own tests.
