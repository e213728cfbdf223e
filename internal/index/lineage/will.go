package lineage

// A run that is stopped can leave a proof that outlasts a reboot. Its last commit is a will, so a file with the will
// has all that the run ever acknowledged. But a backup has the will too, and may be put back after a later run has built on it.
// So the will names another host, its executor, which lets only one run inherit. An executor that has once lost its disk lets
// a second. So a will counts only in a quorum that has its executor, which knows of any later epoch: see seat.Bequest.

import (
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// Will is a run's last commit. The note in memory shows nothing of a run that has left one, or two runs could each inherit.
type Will struct {
	_        struct{} `cbor:",toarray"`
	Executor identity.Key
	Stamp    int64        // higher than that of the host's earlier wills
	Runs     seat.Lineage // the one that has left it first
}

// LeftBy reports whether the will is that run's.
func (w Will) LeftBy(run seat.Boot) bool { return len(w.Runs) > 0 && w.Runs[0] == run }

// Claim is a run's, to a will. An executor keeps the latest that it has granted to each host.
type Claim struct {
	_     struct{} `cbor:",toarray"`
	Stamp int64
	Heir  seat.Boot
}

// Grant returns what an executor that has granted c keeps after another claim.
func (c Claim) Grant(next Claim) Claim {
	if next.Stamp > c.Stamp {
		return next
	}
	return c
}

// Passes reports whether the claim that was granted is to this will, and by one of the runs.
func (w Will) Passes(granted Claim, runs seat.Lineage) bool {
	return granted.Stamp == w.Stamp && runs.Has(granted.Heir)
}
