# A node that stopped right after an upload left its parts taking quota

**Found** by a model tester of the clients. The node got SIGTERM as soon as Complete had answered. After the object was deleted, PUTs still got 507.

**Cause.** Parts were removed in the background, which nobody waited for. The sweep that would find them looked only in buckets that had been listed, and hourly.

**Fix.** A Complete or an Abort waits up to 5 s for its parts to be removed. Deleting an object marks its bucket for the sweep, and a write that finds no room starts one at once.

**Test.** `TestPartsAreDroppedBeforeTheAnswerOrWhenRoomRunsOut`.

**Cost.** A Complete or an Abort answers a listing and three rounds later, for each 64 parts, and at most 5 s later.
