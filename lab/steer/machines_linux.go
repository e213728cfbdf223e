package steer

// A cooperative on several machines is steered from the first. The others take its actions in turn, and send back data.

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"keyroute.example/keyroute/lab/shard"
)

// share is one machine's part in the outcome of an action.
type share struct {
	Nodes   []ListedNode
	Crashes []string
	Found   map[string][]string
	Failure string
}

// own carries out an action on this machine.
func (h *held) own(ctx context.Context, a Action) (s share) {
	var err error
	if query := queries[a.Do]; query != nil {
		s.Found, err = h.ask(ctx, a, query)
	} else if a.Do == "attack" {
		s.Found, err = h.attack(ctx)
	} else {
		err = h.act(ctx, a)
	}
	if err != nil {
		s.Failure = err.Error()
	}
	if queries[a.Do] == nil {
		s.Nodes, s.Crashes = h.describe(), h.Crashes()
	}
	return s
}

// everywhere carries out an action on all machines, and lists the outcome. Only this machine's nodes have a directory,
// a namespace and a process.
func (h *held) everywhere(a Action) (Listing, error) {
	shares, err := h.shares(a)
	listing := h.listing
	listing.Found = map[string][]string{}
	for machine, s := range shares {
		for _, n := range s.Nodes {
			if machine > 0 {
				n.Dir, n.Log, n.Namespace, n.PID = "", "", "", 0
			}
			listing.Nodes = append(listing.Nodes, n)
		}
		listing.Crashes = append(listing.Crashes, s.Crashes...)
		maps.Copy(listing.Found, s.Found)
		if s.Failure != "" {
			err = errors.Join(err, errors.New(s.Failure))
		}
	}
	return listing, err
}

func (h *held) shares(a Action) ([]share, error) {
	group := h.Machines()
	// An attack runs on the first machine, and lasts too long for other actions to wait.
	if group.Size() == 1 || a.Do == "attack" {
		return []share{h.own(h.life, a)}, nil
	}
	// The links are not authenticated, so nothing that they carry may choose a program.
	if a.Binary != "" {
		return nil, errors.New("a cooperative on several machines cannot change its program")
	}
	h.turn.Lock()
	defer h.turn.Unlock()
	if _, err := shard.Gather(h.life, group, a); err != nil {
		return nil, err
	}
	return shard.Gather(h.life, group, h.own(h.life, a))
}

// follow carries out the first machine's actions, until that leaves.
func (h *held) follow() error {
	for {
		actions, err := shard.Gather(h.life, h.Machines(), Action{})
		if err == nil {
			a := actions[0]
			a.Binary = ""
			_, err = shard.Gather(h.life, h.Machines(), h.own(h.life, a))
		}
		if err != nil {
			return fmt.Errorf("following the first machine: %w", err)
		}
	}
}
