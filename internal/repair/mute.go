package repair

import (
	"context"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// answerPatience ends a call whose handler only has to look at its disk.
	answerPatience = time.Minute
	// mutePause is how many times as long as a call has stalled its host is spared that call.
	mutePause = 5
	// maxMutes is how many stalls are remembered.
	maxMutes = 1024
)

// mute is a host that has taken one kind of call and left it unanswered.
type mute struct {
	host   identity.Key
	method uint8
}

// ask makes a call, unless the host has lately stalled one like it: then it is taken for silent at once.
// A few workers see to thousands of volumes, and would otherwise spend all their time on that host.
func ask[Q, A any](ctx context.Context, s *Service, method rpc.Typed[Q, A], how rpc.Call, request Q) (reply A, err error) {
	which := mute{how.To, method.ID}
	if s.muted(which) {
		return reply, rpc.ErrStalled
	}
	if reply, err = method.Call(ctx, s.cfg.Endpoint, how, request); errors.Is(err, rpc.ErrStalled) {
		s.noteMute(which, answerPatience)
	}
	return reply, err
}

func (s *Service) muted(which mute) bool {
	until, _ := s.mutes.Get(which)
	return time.Now().Before(until)
}

func (s *Service) noteMute(which mute, waited time.Duration) {
	s.mutes.Add(which, time.Now().Add(mutePause*waited))
}
