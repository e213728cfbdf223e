Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A month after a rescue, guests take a guest's write for a deletion

**Now.** Its expected failure was removed in 602618a6 (Delete rescue, with its fence, leases and hand-ins). The rest of this entry is from before that.

**Then open.** The fix of [rescue-locks-guests](bug-rescue-locks-guests.md) left it, and a model reviewer of the manual showed it in a Go test. It has not been tried on real processes.

**How it shows.** A grant is ended and a guest stores an object, both on laptops that a rescue gives up. The owner checks the bucket's access, and the laptops return. Guests get 503 for the object, with the advice that the owner share the bucket again.
If the owner does not, then 30 generations after the rescue they get 404, even its writer. The owner still lists it.

**Cause.** The object is sealed under a key that only the lost policy gave to guests. A guest cannot tell that from a record which another guest has made unreadable on purpose, and such a record counts as a deletion.

**Why it stays.** To give 503 for good would let one guest stop the others' listings for good. To add the key unasked would give it to the guest whose grant the lost policy had ended. No other fix was tried.

**Test.** `TestAGuestsWriteUnderALostKeyIsNotTakenForADeletion` was the expected failure.
