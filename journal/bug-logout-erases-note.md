Packages: index. Release: 0.6. Status: current.

# After a logout, the next restart of a node counted as a reboot

**Fixed** for a node that outlasts the logout. **Found by** a model reviewer of the design, by reading. It was not run under logind.

**Cause.** logind deletes a user's files in `/dev/shm` at logout, unless that user lingers. The node went on writing to its deleted note. So it could not show at its next start that its disk had not gone back.

**Fix.** At each commit and at its stop, the node writes a deleted note again from the file that it still has open. A note that another run has erased is emptied first, and stays away.

**Test.** `TestANoteOutlastsALogoutButNoErasure`.

**Cost.** One more system call for each commit.

**Left.** A node that ends with the logout loses its note, and waits as after a reboot. `keyroute service install` turns lingering on, or says how to.
