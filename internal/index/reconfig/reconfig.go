// Package reconfig ends epochs over the network, by the rules of package seat. A Proposer drives a change of seats, and a
// Voter answers the steps of any proposer. Package watch says when to propose.
package reconfig

import (
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyroute.example/keyroute/internal/index/chains"
	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/reconcile"
	"keyroute.example/keyroute/internal/index/reconfig/policy"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// keptReceipts covers the changes that a host takes part in at once.
	keptReceipts = 256
	// outrunGap spaces the epochs by which a branch outruns a rival, so that liars cannot keep the seats busy with that.
	outrunGap = 20 * time.Second
)

// Scheduler starts this host's own changes.
type Scheduler interface {
	// LookAt says that a partition may need one.
	LookAt(p uint16)
	// Yield puts the next one off, as another proposer is getting on.
	Yield(p uint16)
	// Busy reports whether one is running.
	Busy(p uint16) bool
	// Retrying reports whether an earlier one in this epoch has failed.
	Retrying(p uint16) bool
	// Urgent reports whether the partition has records, or a request waits for it.
	Urgent(p uint16) bool
	// GiveWay returns at once if the partition is urgent. Otherwise it lets the urgent ones of a hand-over go first.
	GiveWay(ctx context.Context, p uint16)
}

// Voter is safe for concurrent use.
type Voter struct {
	host      *local.Host
	copier    *copies.Copier
	verifier  *chains.Verifier
	observer  *outlook.Observer
	scheduler Scheduler
	contests  *contests
	rosters   *ranking.Recent
	receipts  *lru.Cache[seat.Holding, identity.Signature]
	proving   sync.Map // the devices that ProvesMore is asking
}

// Proposer is safe for concurrent use.
type Proposer struct {
	host       *local.Host
	copier     *copies.Copier
	verifier   *chains.Verifier
	observer   *outlook.Observer
	scheduler  Scheduler
	contests   *contests
	policy     policy.Policy
	voter      *Voter // to judge the values that it inherits
	checker    *reconcile.Checker
	moved      prometheus.Counter
	epochs     *prometheus.CounterVec
	phaseTimes *prometheus.CounterVec
	missed     *lru.Cache[identity.Key, time.Time] // when each device last failed to tell its marks

	mu     sync.Mutex
	untold map[identity.Key][]wire.News // see tell
}

// NewVoter makes a Voter, which answers nothing before Serve.
func NewVoter(
	host *local.Host, copier *copies.Copier, verifier *chains.Verifier, observer *outlook.Observer, scheduler Scheduler,
) *Voter {
	receipts, _ := lru.New[seat.Holding, identity.Signature](keptReceipts) // only a size of zero fails
	return &Voter{
		host: host, copier: copier, verifier: verifier, observer: observer, scheduler: scheduler,
		contests: &contests{store: host.Store, of: map[uint16]*contest{}},
		rosters:  ranking.NewRecent(host.Roster), receipts: receipts,
	}
}

// NewProposer makes the Proposer of the voter's host.
func NewProposer(voter *Voter, checker *reconcile.Checker) *Proposer {
	host := voter.host
	missed, _ := lru.New[identity.Key, time.Time](devicesAtOnce) // only a size of zero fails
	return &Proposer{
		host: host, copier: voter.copier, verifier: voter.verifier, observer: voter.observer, scheduler: voter.scheduler,
		contests: voter.contests, policy: policy.Usual{}, voter: voter, checker: checker, missed: missed, untold: map[identity.Key][]wire.News{},
		moved: host.Counter("seat_moves_total", "Seats that this host has moved from one host to another."),
		epochs: promauto.With(host.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "keyroute_index_epochs_total", Help: "Epochs that this host has begun.",
		}, []string{"reason"}),
		phaseTimes: promauto.With(host.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "keyroute_index_change_seconds_total", Help: "Time that this host's attempts to change seats have taken.",
		}, []string{"phase"}),
	}
}

// SetPolicy replaces the usual policy, for a simulation. Call it before any change begins.
func (s *Proposer) SetPolicy(other policy.Policy) { s.policy = other }
