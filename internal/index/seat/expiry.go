package seat

// TombstoneGenerations is how long a tombstone is kept. Every seat has it within two. The rest is for the copies
// on hosts without a seat, which must have caught up or been dropped by then.
const TombstoneGenerations = 30

// Forgets reports whether a tombstone of that generation has done its work. None has while the partition is
// salvaging, as nothing is collected then.
func (c Config) Forgets(generation uint64) bool {
	return !c.Salvaging() && Passed(generation)+TombstoneGenerations <= Passed(c.Generation)
}
