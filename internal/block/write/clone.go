package write

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/contact"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/block/stripe"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// clonePatience is how long a block waits for two holders, whose disks may have a queue of others.
	clonePatience = 15 * time.Second
	// admitPatience is how much of that a first block waits for them to look at its member's quota.
	admitPatience = 5 * time.Second
	// lastClonePatience is how much longer it waits for the third. To fetch the block would take that one longer.
	lastClonePatience = 2 * time.Second
)

var errFewHolders = errors.New("fewer than two homes that have the block can store it again")

// cloning is one block that is being cloned.
type cloning struct {
	*Writer
	holders []identity.Key // of its volume, and so in distinct homes
	request block.StoreRequest
}

// Clone implements Blocks.
//
// Each holder checks the new header against its own copy, and signs a receipt only if they fit. So a false header can
// make a clone fail, but two receipts say as much as they do for a block that was sent.
func (c *Writer) Clone(ctx context.Context, twin block.Twin) error {
	ctx, cancel := context.WithTimeout(ctx, clonePatience)
	defer cancel()
	job := cloning{Writer: c}
	for _, host := range placement.Holders(c.cfg.Roster.Current(), uint16(twin.Source.Volume), nil) {
		job.holders = append(job.holders, host.Key)
	}
	usable := slices.DeleteFunc(slices.Clone(job.holders), c.contacts.Doubted)
	if twin.Begins && twin.Total > block.MaxSize { // holders take any block of a long upload for one that is under way
		usable = c.admitting(ctx, usable, twin.Total)
	}
	if len(usable) < block.Quorum {
		return errFewHolders
	}
	if twin.Header == nil {
		source, err := c.header(ctx, usable, twin.Source)
		if err != nil {
			return err
		}
		twin.Header = &source
	}
	job.request = block.StoreRequest{
		Header: twin.Sign(c.cfg.Secret, *twin.Header), Source: &twin.Source.ID, Nonce: block.NewNonce(),
		Duty: block.CheckThird, Total: twin.Total,
	}
	have, refusals := job.gather(ctx, usable)
	if refusals == len(usable) {
		return errFewHolders
	}
	if len(have) < block.Quorum {
		return block.ErrHalfCloned
	}
	c.count("cloned")
	job.orderThird(ctx, have)
	return nil
}

// admitting leaves out the hosts that turn a new upload away, or do not answer.
func (c *Writer) admitting(ctx context.Context, hosts []identity.Key, total int64) (willing []identity.Key) {
	ctx, cancel := context.WithTimeout(ctx, admitPatience)
	defer cancel()
	refusals := make([]error, len(hosts))
	var asking sync.WaitGroup
	for i, host := range hosts {
		asking.Go(func() { _, refusals[i] = c.ask(ctx, host, total, false) })
	}
	asking.Wait()
	for i, host := range hosts {
		if refusals[i] == nil {
			willing = append(willing, host)
		}
	}
	return willing
}

// header returns the first true header of a block that any of the hosts shows.
func (c *Writer) header(ctx context.Context, hosts []identity.Key, ref block.Ref) (block.Header, error) {
	answers := make(chan *block.Header, len(hosts))
	for _, host := range hosts {
		go func() {
			h, _ := block.HeaderMethod.Call(ctx, c.cfg.Endpoint, rpc.Call{To: host, Class: pace.Index}, ref)
			answers <- h // which is nil after a failure
		}()
	}
	for range hosts {
		h := <-answers
		if h != nil && h.Ref == ref && h.OwnsName() && h.Signed() {
			return *h, nil
		}
	}
	return block.Header{}, errFewHolders
}

// manifest fetches one from the first of its holders that has it.
func (c *Writer) manifest(ctx context.Context, ref block.Ref) (stripe.Manifest, error) {
	ctx, cancel := context.WithTimeout(ctx, clonePatience)
	defer cancel()
	var hosts []identity.Key
	for _, host := range placement.Holders(c.cfg.Roster.Current(), uint16(ref.Volume), nil) {
		hosts = append(hosts, host.Key)
	}
	hosts = slices.DeleteFunc(hosts, c.contacts.Asleep)
	h, err := c.header(ctx, hosts, ref)
	if err != nil {
		return stripe.Manifest{}, err
	}
	query := codec.Marshal(serve.Query{Ref: ref, Length: uint32(h.Size), Within: block.ToMillis(clonePatience)})
	for _, host := range hosts {
		reply, _ := c.cfg.Endpoint.Call(ctx, rpc.Call{To: host, Method: serve.PullMethod, Class: pace.Live, Body: query})
		data, _ := codec.UnmarshalReceivedFirst(reply, new(serve.Offer)) // after a failure there is none
		if b := (block.Block{Header: h, Data: data}); b.Verify() == nil {
			return stripe.Parse(b)
		}
	}
	return stripe.Manifest{}, errFewHolders
}

func (job cloning) call(ctx context.Context, to identity.Key, request block.StoreRequest) contact.Delivery {
	call := rpc.Call{To: to, Method: block.CloneMethod, Class: pace.Index, Body: codec.Marshal(request)}
	return job.contacts.Store(ctx, call, request)
}

// without returns the volume's other holders.
func (job cloning) without(hosts ...identity.Key) []identity.Key {
	return slices.DeleteFunc(slices.Clone(job.holders), func(k identity.Key) bool { return slices.Contains(hosts, k) })
}

// gather has the hosts clone the block, and returns those that have, and how many have said that they have not.
// Later blocks pass over any that was too slow.
func (job cloning) gather(ctx context.Context, hosts []identity.Key) (have []identity.Key, refusals int) {
	answers := make(chan contact.Delivery, len(hosts))
	awaited := map[identity.Key]bool{}
	for _, host := range hosts {
		awaited[host] = true
		request := job.request
		request.Pass = job.without(host)
		go func() { answers <- job.call(ctx, host, request) }()
	}
	var late <-chan time.Time
	for len(awaited) > 0 {
		select {
		case d := <-answers:
			delete(awaited, d.To)
			if d.Err == nil {
				have = append(have, d.To)
			} else if errors.Is(d.Err, context.DeadlineExceeded) {
				job.contacts.Lagged(d.To)
			} else if _, unknown := block.StatusOf(d.Err); unknown == nil {
				refusals++
			}
		case <-late:
			for host := range awaited {
				job.contacts.Lagged(host)
			}
			return have, refusals
		}
		if len(have) == block.Quorum {
			late = time.After(lastClonePatience)
		}
	}
	return have, refusals
}

// orderThird has a holder see to a copy that is missing. If that fails, its next comparison of the volume does.
func (job cloning) orderThird(ctx context.Context, have []identity.Key) {
	lacking := job.without(have...)
	if len(lacking) == 0 {
		return
	}
	request := job.request
	request.Duty, request.Pass = block.MakeThird, []identity.Key{lacking[0], have[1]}
	job.call(ctx, have[0], request)
}
