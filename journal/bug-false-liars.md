Packages: repair. Release: 0.4. Status: current.

# One host's word, or one member's blocks, stop repair

**Now.** `TestARevokedWritersForkedBlocksHoldUpNoRetirement` passes. The rest of this entry is from before that.

**Fixed. The last case ended later, with [a key for each upload](volumes-upload-keys.md).** **Found by** a model reviewer of blocks and repair. Both ways take an altered program.

**One host's word.** A host with no part in a volume told its next holder that the true holders were liars, and that holder no longer fetched from them.
An accusation now only stops a host from counting as a copy. It stays a source, as every block is verified. That costs a call to each accused host.
`TestOneHostsWordCannotStopARepair` fails without the fix. A host could also fill every plan with invented blocks.
What only a source that has failed an order lists now goes into a plan last (`TestInventedBlocksCannotFillEveryPlan`).

**One member's blocks.** A member signs other bytes under one name for each holder, and the holders take each other for liars. When a proof differs, the challenger now asks for the holder's header.
A second valid one convicts the writer, so nobody is called a liar, and the volume's other blocks are handed on. The forked copy itself is never deleted, but `retire` counts it as damaged and ends.
`TestAWriterCannotMakeHonestHostsLiars` and `TestForkedBlocksAreKeptAndHoldUpNoOthers` show that.

**A revoked writer.** No host can tell which version is the true one, as only the member can decrypt them. A thief with a revoked device could plant other bytes on each new holder, and retirements would then end the true copies one by one.
An admitted writer gains nothing by that, as it can delete the object. So for a revoked writer the retiring host sends its own version down the succession, past the hosts with another.
It leaves the block behind once three other homes have signed for those bytes and proved them. `TestARevokedWritersForkedBlockIsLeftBehindOnlyInThreeOtherHomes` shows that. The cost is up to three more copies of such a block.

**What is left.** A host keeps one file under each name. If fewer than three other homes are free of other versions, as among four homes or when the writer has reached them all, `retire` still waits, and says why.
Keeping rival versions side by side would close that. It changes the store's names, its catalogue, comparisons and reads, and was not built. `TestARevokedWritersForkedBlocksHoldUpNoRetirement` was the expected failure.
