package index

// A restore copies records into a successor, and leaves their blocks where they are. So a block may be named in the index
// under which it was written, and in any later one.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// Poll is what the hosts have said of some uploads.
type Poll struct {
	// Unopposed are those that all seats call garbage, and to which no host has objected. A silent host may still have
	// a record that names them, so this alone is no ground for deleting anything.
	Unopposed [][16]byte
	Turnout   Turnout
}

// Turnout says of each host whose word is needed whether it has answered.
type Turnout map[identity.Key]bool

// IsComplete reports whether all have.
func (t Turnout) IsComplete() bool { return !slices.Contains(slices.Collect(maps.Values(t)), false) }

// add takes in another question. A host must have answered both.
func (t Turnout) add(other Turnout) {
	for host, answered := range other {
		before, asked := t[host]
		t[host] = answered && (before || !asked)
	}
}

// poll is one index's word on the uploads that it may name.
type poll struct {
	index   roster.Successor
	uploads []Upload
	garbage [][16]byte
	err     error
	turnout Turnout
	filed   bool // see Client.filed
	filers  Turnout
	named   map[[16]byte]bool // see Client.namedOnLaptops
}

// Poll implements Collector. An upload is garbage only if every index that may name it says so.
func (c *Client) Poll(ctx context.Context, partition uint16, uploads []Upload) (Poll, error) {
	view := c.original().roster.Current()
	var polls []*poll
	for _, index := range successor.Chain(view, partition) {
		p := &poll{index: index, turnout: Turnout{}}
		for _, upload := range uploads {
			if mayName(view, index, partition, upload) {
				p.uploads = append(p.uploads, upload)
			}
		}
		if len(p.uploads) > 0 {
			polls = append(polls, p)
		}
	}
	if len(polls) == 0 {
		return Poll{}, nil
	}
	c.ask(ctx, view, partition, polls)
	// That an earlier index is silent is no failure. It may be for good, and then keeps its blocks until they are let go.
	if err := polls[len(polls)-1].err; err != nil {
		return Poll{}, err
	}
	result := Poll{Unopposed: agreed(view, partition, uploads, polls), Turnout: Turnout{}}
	for _, p := range polls {
		if p.err == nil {
			result.Turnout.add(p.turnout)
		} else if p.filed {
			result.Turnout.add(p.filers)
		}
	}
	return result, nil
}

// mayName reports whether an index's word is needed on an upload. A successor that nobody uses has no records but those
// filed from earlier ones. To wait for it would let a forged one stop collection.
func mayName(view roster.View, index roster.Successor, partition uint16, upload Upload) bool {
	origin, _ := successor.Origin(view, partition, upload.Generation)
	switch order := index.Compare(origin); {
	case order <= 0:
		return order == 0
	case upload.Member.IsZero():
		return true
	}
	return index.Used || roster.Uses(view, upload.Member, index.ID)
}

// ask polls the indexes together. The earlier ones get less time, so that a silent one leaves some for an answer.
func (c *Client) ask(ctx context.Context, view roster.View, partition uint16, polls []*poll) {
	sooner := ctx
	if deadline, bounded := ctx.Deadline(); bounded {
		var cancel context.CancelFunc
		sooner, cancel = context.WithTimeout(ctx, time.Until(deadline)*9/10)
		defer cancel()
	}
	var group sync.WaitGroup
	last := polls[len(polls)-1]
	for _, p := range polls[:len(polls)-1] {
		group.Go(func() { p.garbage, p.err = c.For(p.index.ID).unused(sooner, partition, p.uploads, p.turnout) })
		var givenUp [][16]byte
		for _, u := range p.uploads {
			if roster.UploadsGivenUp(view, u.Member, p.index, partition) {
				givenUp = append(givenUp, u.ID)
			}
		}
		if len(givenUp) > 0 {
			group.Go(func() { p.named = c.For(p.index.ID).namedOnLaptops(sooner, partition, givenUp) })
			group.Go(func() { p.filed, p.filers = c.filed(sooner, partition, p.index, last.index) })
		}
	}
	last.garbage, last.err = c.For(last.index.ID).unused(ctx, partition, last.uploads, last.turnout)
	group.Wait()
}

// agreed returns the uploads that all their indexes call garbage.
func agreed(view roster.View, partition uint16, uploads []Upload, polls []*poll) (garbage [][16]byte) {
	kept := map[[16]byte]bool{}
	last := idsOf(polls[len(polls)-1].uploads)
	for _, p := range polls {
		unused := map[[16]byte]bool{}
		for _, id := range p.garbage {
			unused[id] = true
		}
		for _, u := range p.uploads {
			// A member who has let go may also have written to another's bucket, and only a record says whose an upload
			// is. If one names it and has been filed, the last index keeps it until that owner too has let go.
			excused := p.err != nil && p.named[u.ID] && p.filed && last[u.ID]
			kept[u.ID] = kept[u.ID] || !unused[u.ID] && !excused
		}
	}
	for _, u := range uploads {
		if !kept[u.ID] && !withheld(view, partition, u) {
			garbage = append(garbage, u.ID)
		}
	}
	return garbage
}

func idsOf(uploads []Upload) map[[16]byte]bool {
	ids := make(map[[16]byte]bool, len(uploads))
	for _, u := range uploads {
		ids[u.ID] = true
	}
	return ids
}

// withheld reports whether an upload must stay, whatever the indexes say.
func withheld(view roster.View, partition uint16, upload Upload) bool {
	origin, known := successor.Origin(view, partition, upload.Generation)
	if !known { // its index cannot be asked
		return !view.Forfeited(upload.Member)
	}
	// A restore looks for a record's blocks, and names them only afterwards.
	into := roster.IndexOf(view, upload.Member, partition)
	restoring := into.Compare(origin) > 0 && !roster.HasRestored(view, upload.Member, into.ID)
	return restoring && !view.Forfeited(upload.Member)
}

// filed reports whether every ranked host that answers has filed all its records of one index in another.
// Hosts file only while that index is stuck, so one that is merely slow is never excused.
func (c *Client) filed(ctx context.Context, partition uint16, from, into roster.Successor) (bool, Turnout) {
	judge := c.original().directory.Jury()
	panel := judge.Open(partition).Panel
	request := wire.FiledRequest{Partition: partition, From: from.ID, Into: into.ID}
	var answered []identity.Key
	turnout, all := Turnout{}, true
	for key, a := range askEach(ctx, judge.Endpoint, wire.Filed, request, panel.WithReplicaSet(len(panel.Hosts)), judge.Asleep) {
		turnout[key] = a.err == nil
		if a.err == nil {
			answered = append(answered, key)
			all = all && a.reply
		}
	}
	return all && keepersAmong(panel, answered), turnout
}

// namedOnLaptops returns those of the uploads for which some ranked host has a record. It needs no quorum.
func (c *Client) namedOnLaptops(ctx context.Context, partition uint16, uploads [][16]byte) map[[16]byte]bool {
	judge := c.directory.Jury()
	panel, named := judge.Open(partition).Panel, map[[16]byte]bool{}
	for batch := range slices.Chunk(uploads, wire.MaxUploads) {
		request := wire.NeededRequest{News: wire.News{Partition: partition}, Uploads: batch}
		for _, a := range askEach(ctx, judge.Endpoint, wire.Needed, request, panel.WithReplicaSet(len(panel.Hosts)), judge.Asleep) {
			for _, id := range a.reply {
				named[id] = named[id] || slices.Contains(batch, id)
			}
		}
	}
	return named
}
