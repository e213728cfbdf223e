Packages: object. Release: 0.6. Status: current.

# An undo switched versioning and object lock on, unasked

**Found** by a model tester of versions and undo.

**How it showed.** A bucket with object lock was made again as a plain one. An undo of one key switched both on for good, and its plan said only "bring back 1 object". Larger undos also failed on their own switch.

**Cause.** The write of a version switched on whatever that needed, among the undo's plain writes.

**Fix.** The plan has a line for each switch, and a key's step includes them, so none happens unseen. All plain writes come first.

**Cost.** None. Versions still need versioning, and locks need object lock: the owner sees that, and can decline.

**Test.** `TestAPlanShowsWhatItSwitchesOnInTheBucket`.
