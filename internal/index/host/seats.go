package host

import (
	"keyroute.example/keyroute/internal/index/chains"
	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/halts"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/index/reconcile"
	"keyroute.example/keyroute/internal/index/reconfig"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/watch"
)

// seats is the jobs that keep a host's partitions seated. It passes on the news that concerns several of them.
type seats struct {
	host      *local.Host
	observer  *outlook.Observer
	scheduler *watch.Scheduler
	voter     *reconfig.Voter
	proposer  *reconfig.Proposer
	checker   *reconcile.Checker
	visitor   *reconcile.Visitor
	reporter  *halts.Reporter
}

// serveSeats makes the jobs, notes the partitions that this host founds, and registers the handlers.
func serveSeats(host *local.Host, copier *copies.Copier, verifier *chains.Verifier) *seats {
	s := &seats{host: host, observer: outlook.New(host, verifier)}
	s.scheduler = watch.New(host, verifier, s.observer)
	s.voter = reconfig.NewVoter(host, copier, verifier, s.observer, s.scheduler)
	s.checker = reconcile.NewChecker(host, copier, verifier, s.observer, s.scheduler.LookAt)
	s.visitor = reconcile.NewVisitor(s.checker)
	s.reporter = halts.New(host, verifier, s.observer)
	verifier.Found(s)
	s.proposer = reconfig.NewProposer(s.voter, s.checker)
	s.scheduler.Serve(s.proposer, s.checker)
	s.voter.Serve()
	s.checker.Serve()
	s.visitor.Serve()
	return s
}

// Proposer is what drives this host's changes of seats.
func (s *Server) Proposer() *reconfig.Proposer { return s.seats.proposer }

// start runs the jobs until the host stops.
func (s *seats) start() {
	s.visitor.Start()
	s.host.Tasks.Go(s.observer.Run)
	s.host.Tasks.Go(s.checker.Run)
	s.host.Tasks.Go(s.reporter.Run)
	s.host.Tasks.Go(s.scheduler.Run)
}

// Adopted implements chains.Seats.
func (s *seats) Adopted(p uint16, idle bool) {
	s.host.NoteEpoch(p)
	s.scheduler.LookAt(p)
	s.checker.Adopted(p, idle)
}

// LookAt implements chains.Seats.
func (s *seats) LookAt(p uint16) { s.scheduler.LookAt(p) }

// Outrun implements chains.Seats.
func (s *seats) Outrun(own seat.Config) error { return s.voter.Outrun(own) }

// reconsider follows a change in whether this host is willing to hold seats.
func (s *seats) reconsider() {
	s.checker.Recheck()
	s.scheduler.LookAtAll()
}

// woke has a host that has slept find out what became of its seats.
func (s *seats) woke() {
	s.host.Woke()
	s.visitor.Woke()
	s.checker.Woke()
	s.reconsider()
}
