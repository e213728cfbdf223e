package index

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/parcel"
	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// nextSeatAfter is how long a seat may send nothing before the next is asked too.
	nextSeatAfter = 150 * time.Millisecond
	// unhurriedAfter is the same where no client is waiting.
	unhurriedAfter = 2 * time.Second
	// smallMessage is the size up to which packs, pages and entries travel as the index's own answers do. Larger messages
	// queue with objects' bytes, so that they never delay those answers.
	smallMessage = 16 << 10
	// These are about what an entry and a mark take in a message.
	entrySize, markSize = 200, 40
	// A full pack is part of a large run. It is sent to packHomes seats, and the others copy it once a root names it.
	// One home's uplink could not send a large bucket to them all.
	packHomes = 3
	// publishLinger is how long the slower seats may still take, once a majority has a snapshot.
	publishLinger = 10 * time.Second
)

// Entries implements Listings.
func (c *Client) Entries(ctx context.Context, d *Delta, changes []Change) (entries []Entry, err error) {
	id, bySeat := d.Bucket.ID(), map[int][]Name{}
	var settled []Name
	unsettled := map[Name]bool{}
	for _, change := range changes {
		if entry, shown := d.shown[change.Was.Name]; shown {
			entries = append(entries, entry)
			continue
		}
		if item, ok := c.records.Peek(record.Key{Bucket: id, Name: change.Was.Name}); ok && item.Stamp == change.Now {
			if signed, err := record.Decode(item.Body); err == nil {
				entries = append(entries, signed.Record.Entry)
				continue
			}
		}
		i := max(0, slices.IndexFunc(d.seats, func(key identity.Key) bool { return slices.Contains(change.holders, key) }))
		bySeat[i] = append(bySeat[i], change.Was.Name)
		if change.Settled {
			settled = append(settled, change.Was.Name)
		} else {
			unsettled[change.Was.Name] = true
		}
	}
	var (
		mu       sync.Mutex
		received []Entry
		agreed   attested
	)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		agreed, err = c.attest(ctx, d, settled)
		return err
	})
	for i, all := range bySeat {
		for names := range slices.Chunk(all, snapshot.MaxChanges) {
			group.Go(func() error {
				seats, request := slices.Concat(d.seats[i:], d.seats[:i]), wire.EntriesRequest{Bucket: d.Bucket, Names: names}
				_, err := askInTurn(ctx, c, wire.Entries, seats, d.class(len(names)*entrySize), request, func(sent []Entry) bool {
					mu.Lock()
					defer mu.Unlock()
					received = append(received, sent...)
					return true
				})
				return err
			})
		}
	}
	err = group.Wait()
	unfounded := func(entry Entry) bool { return !unsettled[entry.Name] && !agreed.has(entry) }
	return append(entries, slices.DeleteFunc(received, unfounded)...), err
}

// Pages implements Listings.
func (c *Client) Pages(ctx context.Context, d *Delta, spans []snapshot.Span, urgent bool, accept func([]byte) bool) error {
	size := 0
	for _, span := range spans {
		size += int(span.Length)
	}
	request := wire.PagesRequest{Bucket: d.Bucket, Spans: spans}
	first := rand.N(d.majority) // these have just answered
	seats, class := slices.Concat(d.seats[first:d.majority], d.seats[:first], d.seats[d.majority:]), pace.Copy
	if urgent {
		class = d.class(size)
	}
	lacking, err := askInTurn(ctx, c, wire.Pages, seats, class, request, func(data []byte) bool { return len(data) == size && accept(data) })
	if err != nil && ctx.Err() == nil && lacking >= d.majority {
		return ErrLost
	}
	return err
}

// askInTurn asks one seat after another until accept takes a reply, and counts the replies that it did not take.
func askInTurn[Q, A any](ctx context.Context, c *Client, method rpc.Typed[Q, A], seats []identity.Key, class pace.Class, request Q, accept func(A) bool) (rejected int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		reply A
		err   error
	}
	outcomes, began := make(chan outcome, len(seats)), time.Now()
	patience := max(nextSeatAfter, 2*c.directory.RoundTrip()) // or each call to slow seats would be made several times
	if class == pace.Copy {
		patience = unhurriedAfter
	}
	var moved atomic.Int64 // when a seat was last asked or last sent bytes, since began
	for asked, ended := 0, 0; ended < len(seats); {
		idle := time.Since(began) - time.Duration(moved.Load())
		if asked < len(seats) && (asked == ended || idle >= patience) {
			most := 0
			how := rpc.Call{To: seats[asked], Class: class, Punch: true, Progress: func(_, received int) {
				if received > most {
					most = received
					moved.Store(int64(time.Since(began)))
				}
			}}
			asked, idle = asked+1, 0
			moved.Store(int64(time.Since(began)))
			go func() {
				reply, err := method.Call(ctx, c.endpoint, how, request)
				outcomes <- outcome{reply, err}
			}()
		}
		if idle >= quorum.Patience {
			break
		}
		select {
		case o := <-outcomes:
			if ended++; o.err == nil && accept(o.reply) {
				return rejected, nil
			} else if o.err == nil {
				rejected++
			}
			err = cmp.Or(o.err, err)
		case <-time.After(patience - idle%patience):
		case <-ctx.Done():
			return rejected, ctx.Err()
		}
	}
	return rejected, fmt.Errorf("%w: no laptop sent the listing (%v)", ErrNoQuorum, err)
}

// Publish implements Listings.
func (c *Client) Publish(ctx context.Context, d *Delta, packs [][]byte, root *snapshot.Root, marks []snapshot.Entry) error {
	if c.member == nil {
		return fmt.Errorf("%w: this device holds no member's key", ErrDenied)
	}
	request := wire.PublishRequest{Bucket: d.Bucket, Packs: packs}
	if root != nil {
		root.Device = c.device
		if c.roster.Current().Level() < level.Fourth {
			root.Sum = root.Sum.Checksum()
		}
		request.Snapshot = wire.Marked{Signed: snapshot.Sign(*c.member, d.Bucket.ID(), *root).Signed, Marks: marks}
	}
	size := len(request.Snapshot.Signed) + len(marks)*markSize
	for _, pack := range packs {
		size += len(pack)
	}
	lingering, abandon := context.WithCancel(context.WithoutCancel(ctx))
	defer func() { time.AfterFunc(publishLinger, abandon) }()
	outcomes := make(chan error, len(d.seats))
	needed, first := d.majority, len(d.seats)
	var sender rpc.Endpoint = &parcel.Sender{
		Endpoint: c.endpoint, Partition: d.Bucket.Partition(), Seats: len(d.seats), Courier: d.seats[rand.N(d.majority)],
		Request: request,
	}
	if root == nil && size >= snapshot.FullPack {
		needed, first, sender = min(needed, packHomes), min(first, packHomes), c.endpoint
	}
	send := func(key identity.Key) {
		go func() {
			taken, err := wire.Publish.Call(lingering, sender, rpc.Call{To: key, Class: d.class(size), Punch: true}, request)
			if err == nil && !taken {
				err = ErrRefused
			}
			outcomes <- err
		}()
	}
	seats := d.seats // those that have just answered come first
	for _, key := range seats[:first] {
		send(key)
	}
	for taken, failed := 0, 0; taken < needed; {
		select {
		case err := <-outcomes:
			if err == nil {
				taken++
			} else if failed++; failed > len(seats)-needed {
				return err
			} else if first+failed <= len(seats) {
				send(seats[first+failed-1])
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
