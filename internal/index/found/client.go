package found

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// parallelCalls lets a search of 600 laptops, a third of them silent, finish in well under a minute.
	parallelCalls = 64
	// maxShelves bounds what one laptop can claim to have of one member's.
	maxShelves = 100 * pageLength
)

var errMalformed = errors.New("the laptop's answer is malformed")

// Client asks laptops for the records of its device's member.
type Client struct {
	Endpoint rpc.Endpoint
	Roster   roster.Source
}

// Copy is a shelf, and the laptop that has it.
type Copy struct {
	Shelf
	Laptop roster.Device
	Index  roster.Hash // the successor in whose store it lies, or zero
}

// Search is what the laptops say that they have.
type Search struct {
	Copies    []Copy
	Answering []roster.Device
	Silent    []roster.Device // admitted laptops that gave no answer; most removed ones never do
}

// Search asks every laptop, removed ones too. It does not wait again for those that have just been silent.
func (c Client) Search(ctx context.Context, silent ...identity.Key) (Search, error) {
	view := c.Roster.Current()
	laptops := slices.Concat(view.Hosts(), view.Removed())
	copies, failures := make([][]Copy, len(laptops)), make([]error, len(laptops))
	var calls errgroup.Group
	calls.SetLimit(parallelCalls)
	for i, laptop := range laptops {
		if slices.Contains(silent, laptop.Key) {
			failures[i] = rpc.ErrUnreachable
			continue
		}
		calls.Go(func() error {
			copies[i], failures[i] = c.copiesOn(ctx, laptop, view.Successors())
			return ctx.Err()
		})
	}
	if err := calls.Wait(); err != nil {
		return Search{}, err
	}
	var search Search
	for i, laptop := range laptops {
		if failures[i] == nil {
			search.Answering = append(search.Answering, laptop)
		} else if i < len(view.Hosts()) {
			search.Silent = append(search.Silent, laptop)
		}
		search.Copies = append(search.Copies, copies[i]...)
	}
	return search, nil
}

// copiesOn asks a laptop about the original index and each successor.
func (c Client) copiesOn(ctx context.Context, laptop roster.Device, later []roster.Successor) (copies []Copy, _ error) {
	for _, in := range append([]roster.Successor{{}}, later...) {
		shelves, err := c.shelves(ctx, laptop, in.ID)
		for _, shelf := range shelves {
			copies = append(copies, Copy{Shelf: shelf, Laptop: laptop, Index: in.ID})
		}
		_, answered := errors.AsType[*rpc.RemoteError](err)
		notRun := answered && in.Number > 0 // as on a laptop that was removed before that successor began
		if err != nil && !notRun {
			return copies, err
		}
	}
	return copies, nil
}

func (c Client) shelves(ctx context.Context, laptop roster.Device, index roster.Hash) (shelves []Shelf, _ error) {
	endpoint := successor.Endpoint(c.Endpoint, index)
	next := &place{}
	for range maxShelves / pageLength {
		reply, err := shelvesCall.Call(ctx, endpoint, rpc.Call{To: laptop.Key, Class: pace.Live}, *next)
		if err != nil {
			return shelves, err
		}
		shelves, next = append(shelves, reply.Shelves...), reply.Next
		if next == nil {
			return shelves, nil
		}
	}
	return shelves, errMalformed
}

// Page is part of a copy.
type Page struct {
	Known []Version     // that the reader has already
	Items []record.Item // the others, verified
}

// Read passes a copy to take, a page at a time. It fetches only the records for which has reports false.
func (c Client) Read(ctx context.Context, from Copy, has func(Version) bool, take func(Page) error) error {
	c.Endpoint = successor.Endpoint(c.Endpoint, from.Index)
	call := rpc.Call{To: from.Laptop.Key, Class: pace.Live, Punch: true}
	for request := (listRequest{Shelf: from.Shelf, From: newest(record.Name{})}); ; {
		listed, err := listCall.Call(ctx, c.Endpoint, call, request)
		if err != nil {
			return err
		}
		if !listed.follows(request.From) {
			return errMalformed
		}
		var known []Version
		var lacking []Version
		for _, v := range listed.Versions {
			if has(v) {
				known = append(known, v)
			} else {
				lacking = append(lacking, v)
			}
		}
		if err := take(Page{Known: known}); err != nil {
			return err
		}
		fetched, err := c.fetch(ctx, call, fetchRequest{Shelf: from.Shelf, Versions: lacking}, take)
		if err != nil || listed.Next == nil {
			return err
		}
		// Each page must bring a signed record, or a laptop could list names that it has made up for ever.
		if len(known)+fetched == 0 {
			return errMalformed
		}
		request.From = *listed.Next
	}
}

// ReadPolicy is Read for the bucket's policy alone.
func (c Client) ReadPolicy(ctx context.Context, from Copy, take func(Page) error) error {
	c.Endpoint = successor.Endpoint(c.Endpoint, from.Index)
	call := rpc.Call{To: from.Laptop.Key, Class: pace.Live}
	versions := []Version{{Name: record.PolicyName}}
	if from.Past {
		listed, err := listCall.Call(ctx, c.Endpoint, call, listRequest{Shelf: from.Shelf, From: newest(record.PolicyName)})
		if err != nil {
			return err
		}
		versions = slices.DeleteFunc(listed.Versions, func(v Version) bool { return v.Name != record.PolicyName })
	}
	_, err := c.fetch(ctx, call, fetchRequest{Shelf: from.Shelf, Versions: versions}, take)
	return err
}

// follows reports whether the page's versions are in order, from the given one to the next page's. The first may have been
// replaced since the last page named it.
func (r listReply) follows(from record.NameStamp) bool {
	last := newest(from.Name)
	for _, v := range r.Versions {
		if v.place().Compare(last) < 0 {
			return false
		}
		last = v.place()
	}
	return r.Next == nil || r.Next.Compare(last) > 0 && r.Next.Compare(from) > 0
}

// fetch returns how many records it has passed on.
func (c Client) fetch(ctx context.Context, call rpc.Call, q fetchRequest, take func(Page) error) (n int, _ error) {
	for len(q.Versions) > 0 {
		bodies, err := fetchCall.Call(ctx, c.Endpoint, call, q)
		if err != nil {
			return n, err
		}
		if len(bodies) == 0 || len(bodies) > len(q.Versions) {
			return n, errMalformed
		}
		items, forged := verified(q, bodies)
		if err := errors.Join(take(Page{Items: items}), forged); err != nil {
			return n, err
		}
		n, q.Versions = n+len(items), q.Versions[len(bodies):]
	}
	return n, nil
}

// verified returns the records that the owner, or a member with the owner's permit, has signed under the names asked
// for. The error is about the others.
func verified(q fetchRequest, bodies [][]byte) (items []record.Item, forged error) {
	id := q.Shelf.Bucket.ID()
	for i, body := range bodies {
		if len(body) == 0 {
			continue
		}
		signed, _ := record.Decode(body) // Verify says what is wrong with it
		key := record.Key{Bucket: id, Name: q.Versions[i].Name}
		item := record.Item{Key: key, Stamp: signed.Record.Entry.Stamp, Body: body}
		if _, err := record.Verify(item); err != nil {
			forged = fmt.Errorf("the laptop has sent a false record: %w", err)
			continue
		}
		if err := signed.Understood(); err != nil {
			forged = err
			continue
		}
		items = append(items, item)
	}
	return items, forged
}
