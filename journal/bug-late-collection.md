# Deleted blocks stayed after 35 generations

**Open. Found** by the scene `night`, seed 355, with 17 homes on busy cores. All six blocks that it watched were still there 201 s after the 35th generation of 30 s. The other scenes returned theirs.

**Cause.** Not traced.

**Test.** Only that scene.
