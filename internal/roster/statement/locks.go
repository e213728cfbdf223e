package statement

import (
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// NewLockYears signs for how long a member lets objects be locked. Locked junk would use up their quota for that long,
// so it takes the recovery key, which a stolen device lacks.
func NewLockYears(cooperative roster.Hash, recovery identity.Secret, member identity.Key, years uint8) Statement {
	return newSigned(cooperative, recovery, Act{Member: member, LockYears: years})
}
