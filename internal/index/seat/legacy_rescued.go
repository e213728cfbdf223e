package seat

// Releases up to 0.4 could rescue a partition: members signed a link that gave its lost seats up. Nothing makes such a
// link any more. This file reads the numbers that they left in stored chains.
//
// A rescue raised the epoch by a multiple of RecoveryLeap. From its high bits to its low ones, a generation then holds:
//
//	before  44 bits: the generations that had passed by then
//	marks    4 bits: which nothing reads now
//	since   16 bits: the generations that have begun since

import "keyroute.example/keyroute/internal/index/record"

const (
	// RecoveryLeap is the unit by which a rescue moved the epoch and the generation on.
	RecoveryLeap = record.RecoveryLeap
	// SalvageGenerations is for how long the laptops that a rescue gave up were promised that their blocks would stay.
	SalvageGenerations = 30
	sinceUnit          = 1 << 16
	// rescueVotes end a rescue's first epoch, if it has so many seats. They show for good that its backers took it.
	rescueVotes = 4
)

// Recovery reports whether the link is a rescue, which members signed in place of seats.
func (l Link) Recovery() bool { return l.Ballot == Ballot{} }

// Rescued reports whether a rescue came before the epoch. Seats move on by one epoch at a time, so nothing else
// reaches such numbers, and no later link can hide it.
func (c Config) Rescued() bool { return c.Epoch >= RecoveryLeap }

// Rescues is the number of the last rescue before the epoch, or zero. A later rescue has a higher one.
func (c Config) Rescues() uint64 { return c.Epoch / RecoveryLeap }

// Salvaging reports whether the last rescue is so recent that the partition collects nothing. The laptops that it gave
// up may yet return, and their records are of use only while the blocks exist.
func (c Config) Salvaging() bool { return c.Rescued() && c.Generation%sinceUnit < SalvageGenerations }

// Passed is how many generations lie before the given one. A rescue counts as one.
func Passed(generation uint64) uint64 { return generation/RecoveryLeap + generation%sinceUnit }
