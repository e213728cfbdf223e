# One host's word, or one member's blocks, stop repair

**Found by** a model reviewer of blocks and repair. Both ways take an altered program. **The second is open.**

**One host's word.** A host with no part in a volume told its next holder that the true holders were liars, and that holder no longer fetched from them.
An accusation now only stops a host from counting as a copy. It stays a source, as every block is verified. That costs a call to each accused host.
`TestOneHostsWordCannotStopARepair` fails without the fix. By reading, a host can still fill every plan with invented blocks.

**One member's blocks.** A member signs other bytes under one name for each holder, and the holders take each other for liars. A proof would have to carry the holder's signed header,
so that a second valid one convicts the writer. That has not been tried. `TestAWriterCannotMakeHonestHostsLiars` is its expected failure.
