Packages: roster. Release: 0.7. Status: current.

# One laptop of a panel could admit two users of an invitation

**Fixed.** **Found by** [a model reviewer](roster-third-pass.md).

**Cause.** An admission took three of five laptops, and two such sets can share just one. If that one signed both, the roster later kept only one of the two members.

| Design | Verdict |
|---|---|
| Keep both | Enough altered laptops could then admit any number by one code. |
| Four of five | It spares only one laptop. |
| **Four of six, three of four, all of three** | Built. Any two such sets share two laptops, and the first two spare as many as before. |

An altered inviter could also name a panel of one laptop, or one laptop several times. No panel now admits with one signature, and none with a repeat is valid.

**Cost.** Among three homes a newcomer waits for all three, though not at once. Five homes spare one laptop, not two. Two users at once can now split a panel, and both must then be vouched for.

**Tests.** `TestALaptopThatCountersignsTwoUsersPutsNeitherOut` and `TestNoPanelLetsOneLaptopAdmitAlone`.
