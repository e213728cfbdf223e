Packages: repair. Release: 0.6. Status: open.

# Deleted blocks stayed after 35 generations

**Open. Found** by the scene `night`, seed 355, with 17 homes on busy cores. All six blocks that it watched were still there 201 s after the 35th generation of 30 s. The other scenes returned theirs.

**Cause.** Not traced. The same seed was played again on saturated cores, with every poll and objection logged. The blocks went 20 s after the 35th generation.

**A lead.** All 69 objections in that run came from hosts without a seat, for kept items. Such a host learns of a new generation from the collector's question, but answers before it has swept.
Each objection puts a collection off by a `collect_grace`. One alone does not pass 35 generations.

**Test.** Only that scene. With no cause and no repeat, there is no expected failure.
