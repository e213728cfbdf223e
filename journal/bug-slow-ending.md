Packages: repair. Release: 0.4. Status: current.

# A retirement, or the word that repair was done, could come minutes after the last copy

**Found by** model testers under load. Once `retire` had not ended after 300 s, with 7 blocks left. Once it stood at 46 blocks, and repair stayed unconfirmed for over 150 s. Neither run was repeated, so this is their likely cause.

**Cause.** A host that waits for another to fetch its blocks compares again after pauses that double, up to ten minutes. Nothing told it when the other had finished, or had filled up.

**Fix.** A host that has fetched all it will tells those that offered the blocks, and their pauses start afresh. So do a host's own after it has handed a block on. If the notice is lost, the pause runs its course.

**Test.** `TestARetirementEndsSoonAfterItsLastBlockIsCopied`.
