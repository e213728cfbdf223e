Packages: status. Release: 0.4. Status: current.

# `status` did not name a sick disk

**Found by** the project's witness at full size, and by a model checker of the promises in one run of seven with a hung disk.

**Cause.** At full size it was the witness's own race: the victim was refitted while `status` asked. A host with a hung disk can also fall silent, and then passed for asleep.

**Fix.** [The witness waits](witness-third-round.md). Other hosts pass on that a silent host had signed that its disk does not work. The index file is no longer measured under the block store's lock, where a hung disk stopped every answer.

A hung disk could also [freeze the whole process](bug-index-page-fault.md) before it signed anything. With that fixed, the script that showed the freeze has the disk named. The miss in one run of seven was not traced.

**Cost.** One more field in a host's vitals.

**Test.** `TestASickHostIsNamedThoughItDoesNotAnswer`.
