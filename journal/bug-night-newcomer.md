Packages: index. Release: 0.4. Status: current.

# A device that started at night read nothing

**Found by** a model tester of the index, on real processes.

**How it showed.** With the promised 2 of 15 homes awake, a device that had not yet used a bucket got 503 until a third home woke.

**Cause.** A gateway that knows no epoch wanted answers from a fifth of the ranking, which is three homes.

**Fix.** Two are enough if presence says that every other near laptop sleeps, and four homes have signed the links that lead to the epoch (`Deserted` in `jury`). To ask for two answers alone would have let
two founders, who are a majority of epoch 0 for ever, mislead any new device at night. With 40 homes or more nothing changes.

**Tests.** `TestADeviceThatStartsAtNightFindsTwoHomesOfFifteen`. `TestTwoFoundersWhoAloneAreAwakeMisleadNoNewDevice` shows what is still refused.

**Cost.** Two colluders who once had a night's majority can mislead a new device while only they are awake. It took three before. Hosts keep those links in memory, so if both restart in the night, a new device may be refused again.
