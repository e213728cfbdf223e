Packages: console. Release: 0.4. Status: current.

# Two commands overlooked a hand-over that was not settled

**Found by** model testers of the commands and of members, by reading. A Go test then showed both.

**How it showed.** Expelling the former keeper voids their vote, so the hand-over lapses and the heir's laptops go too. `expel` named no laptop. And `home add` for the former keeper was carried, and made no home.

**Cause.** Both commands looked at the roster as it stands with the hand-over. A settlement applies new homes before hand-overs, when the member still keeps the old one.

**Fix.** `expel` lists the heir's laptops. `home add` refuses until the hand-over is settled. The fold is unchanged, since stored rosters must keep their meaning.

**Test.** `TestCommandsAboutAFormerKeeperAllowForTheOpenHandOver` in `membership`.

**Cost.** A former keeper waits for the settlement before keeping another home.
