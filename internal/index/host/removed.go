package host

// A removed laptop may be switched off once the hosts that would know say that no partition needs it.

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/mesh/identity"
)

// NeedsRemoved reports whether this host knows of a partition that may need a removed laptop.
func (x *Indexes) NeedsRemoved() bool { return x.Stranded() > 0 || x.Halts().Checking }

// AskRemoved asks a removed laptop what rests on it. Unless that has worked, NeedsRemoved may not know.
func (x *Indexes) AskRemoved(ctx context.Context, laptop identity.Key) bool {
	return !slices.ContainsFunc(x.All(), func(s *Server) bool { return !s.seats.visitor.Ask(ctx, laptop) })
}

// IsSpokenFor is for a removed laptop. It reports whether, of each partition that may need it, a host has spoken that would know.
func (x *Indexes) IsSpokenFor(hasSpoken func(identity.Key) bool) bool {
	for _, s := range x.All() {
		for p := range uint16(record.Partitions) {
			witnesses := s.seats.visitor.Witnesses(p)
			if len(witnesses) > 0 && !slices.ContainsFunc(witnesses, hasSpoken) && !s.isFiled(p) {
				return false
			}
		}
	}
	return true
}
