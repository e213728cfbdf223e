# A hot bucket at its full rate

**The question for a machine with 32 cores:** the simulator's processor costs are guesses. Does `hot-index`, whose 135 processes need about 25 cores, hold with shared reads, and what limits it next?
And what limits one member's small files, once the nodes do not share cores?
