package status

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

var releaseMethod = rpc.Typed[struct{}, string]{Method: rpc.Method{
	ID: 206, Name: "status.release", Level: level.Releases, Access: rpc.Members, ReadOnly: true,
	AnyProgram: true, MaxRequest: 16, MaxReply: 128,
}}

// Release is one build of Keyroute, and the laptops that say that they run it.
type Release struct {
	Name    string   `json:"name"` // empty for the laptops that did not answer
	Laptops []string `json:"laptops"`
}

func nameRelease(context.Context, identity.Key, struct{}) (string, error) { return release.Name(), nil }

// Releases asks every laptop which build it runs. The most common comes first.
func (s *Service) Releases(ctx context.Context) ([]Release, error) {
	var (
		mu      sync.Mutex
		refusal error
	)
	state := s.cfg.Roster()
	running := map[string][]string{}
	askEach(state.Hosts(), func(host roster.Device) {
		ctx, cancel := context.WithTimeout(ctx, vitalsWait)
		defer cancel()
		name, err := releaseMethod.Call(ctx, s.cfg.Endpoint, rpc.Call{To: host.Key, Class: pace.Index}, struct{}{})
		laptop, _ := state.Enrolled(host.Key)
		mu.Lock()
		defer mu.Unlock()
		if errors.Is(err, rpc.ErrNotYet) {
			refusal = err
		}
		name = Printable(name)
		running[name] = append(running[name], laptop.Name)
	})
	if refusal != nil {
		return nil, refusal
	}
	releases := []Release{}
	for name, laptops := range running {
		slices.Sort(laptops)
		releases = append(releases, Release{Name: name, Laptops: laptops})
	}
	slices.SortFunc(releases, func(a, b Release) int {
		return cmp.Or(cmp.Compare(len(b.Laptops), len(a.Laptops)), cmp.Compare(a.Name, b.Name))
	})
	return releases, ctx.Err()
}
