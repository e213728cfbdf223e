Packages: index. Release: 0.6. Status: current.

# After an unshare or a revocation, an object got 503 while one of three homes was off

**Found** by a model tester of the core. A PUT had reached one seat, and after a change of seats its gateway signed it again for the other two. Later its guest was unshared, or its member revoked a device.
With one of those two laptops off, the object could not be read.

**Cause.** The two bodies have one stamp, so seats never exchange them. A reader counted holders by body, found one of each, and tried a write-back. A seat disowns a doubted body if it has another under that stamp.

**Fix.** A reader counts two bodies as one write if they differ only in their time and parent, and takes the later. A forgery with other contents is disowned as before. This also mends records that are stored already.

**Not changed.** Seats still take such a body for a forgery when a host asks them about it before copying it. Otherwise a thief and one seat could spread a false time, by which an undo goes.
A host that is shown the rarer body takes the other.

**Cost.** Reading such a record can take a second round, in place of the write-back.

**Test.** `TestAWriteThatWasSignedTwiceIsReadFromAnyTwoSeats`.
