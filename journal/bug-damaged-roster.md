Packages: roster. Release: 0.4. Status: current.

# A damaged roster was never fetched from members who joined by invitation

**Found by** a model tester of the roster.

**How it showed.** One bit of a laptop's roster rotted. Its five neighbours all belonged to invited members, and it served nothing until a founder's laptop woke.

**Cause.** A mended roster keeps its statements but not its charter. It then lists every invited member as lapsed, and gossip pulls nothing from a lapsed member.

**Fix.** A roster without its charter takes nobody for shut out.

**Test.** `TestADamagedRosterIsFetchedFromAnyMembersLaptop`.

**Cost.** None.
