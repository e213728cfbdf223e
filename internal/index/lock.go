package index

import (
	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
)

// ErrLocked means that the seats have refused a record, as the one that it would replace is locked.
var ErrLocked = quorum.ErrLocked

// ErrLockTooLong means that they have refused a lock that the bucket's owner does not allow.
var ErrLockTooLong = quorum.ErrLockTooLong

// What package record says of locks.
type (
	Lock     = record.Lock
	LockMode = record.LockMode
	Moment   = record.Moment
	Uptime   = record.Uptime
)

// The modes of a lock.
const (
	NoRetention = record.NoRetention
	Governance  = record.Governance
	Compliance  = record.Compliance
)

// Waive signs the owner's leave for one lock to follow another.
var Waive = record.Waive

// LockYear is the unit of a member's limit on locks.
const LockYear = record.LockYear
