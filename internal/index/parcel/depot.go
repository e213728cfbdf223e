package parcel

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// Depot is a seat's part. The methods that are registered through it can also come as parcels.
type Depot struct {
	rpc.Endpoint
	seatsOf func(partition uint16) []identity.Key

	mu       sync.Mutex
	handlers map[uint8]handler
	shelves  map[hash]*shelf
	held     int // bytes
}

type handler struct {
	method rpc.Method
	handle rpc.Handler
}

// shelf is where a parcel and its claim meet, whichever comes first.
type shelf struct {
	body    []byte
	arrived chan struct{}
}

// NewDepot registers the calls. seatsOf lists the seats of a partition's present epoch.
func NewDepot(endpoint rpc.Endpoint, seatsOf func(partition uint16) []identity.Key) *Depot {
	d := &Depot{Endpoint: endpoint, seatsOf: seatsOf, handlers: map[uint8]handler{}, shelves: map[hash]*shelf{}}
	Hand.Handle(endpoint, d.passOn)
	Pass.Handle(endpoint, func(_ context.Context, _ identity.Key, body []byte) (none struct{}, _ error) {
		d.shelve(body)
		return none, nil
	})
	Claim.Handle(endpoint, d.claim)
	return d
}

// Handle implements rpc.Endpoint. The method must be open to all members, as Claim is.
func (d *Depot) Handle(method rpc.Method, handle rpc.Handler) {
	d.Endpoint.Handle(method, handle)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.handlers[method.ID] = handler{method, handle}
}

func (d *Depot) passOn(_ context.Context, _ identity.Key, p Parcel) (bool, error) {
	seats := d.seatsOf(p.Partition)
	if !slices.Contains(seats, d.Self()) || d.Backlog(pace.Live, 0) > busyCourier || !d.shelve(p.Body) {
		return false, nil
	}
	for _, key := range seats {
		if key == d.Self() {
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), shelfLife)
			defer cancel()
			// If this fails, the seat tells the gateway.
			_, _ = Pass.Call(ctx, d.Endpoint, rpc.Call{To: key, Class: classOf(p.Body, seats), Punch: true}, p.Body)
		}()
	}
	return true, nil
}

// shelve keeps a parcel for a while, and reports whether it is new and there was room.
func (d *Depot) shelve(body []byte) bool {
	name := hash(sha256.Sum256(body))
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(body) < leastSize || d.held+len(body) > heldBytes {
		return false
	}
	s := d.shelf(name)
	if s.body != nil {
		return false
	}
	s.body = body
	d.held += len(body)
	close(s.arrived)
	time.AfterFunc(shelfLife, func() { d.take(name) })
	return true
}

// shelf needs d.mu.
func (d *Depot) shelf(name hash) *shelf {
	if d.shelves[name] == nil {
		d.shelves[name] = &shelf{arrived: make(chan struct{})}
	}
	return d.shelves[name]
}

// take removes a shelf, and returns its parcel or nil.
func (d *Depot) take(name hash) []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	body := d.shelf(name).body
	d.held -= len(body)
	delete(d.shelves, name)
	return body
}

func (d *Depot) claim(ctx context.Context, from identity.Key, label Label) (Receipt, error) {
	d.mu.Lock()
	h, known := d.handlers[label.Method]
	arrived := d.shelf(label.Hash).arrived
	d.mu.Unlock()
	wake.AfterOr(ctx, min(time.Duration(label.WaitMillis)*time.Millisecond, shelfLife), arrived)
	body := d.take(label.Hash)
	if !known || body == nil || len(body) > h.method.RequestLimit() {
		return Receipt{}, nil
	}
	reply, err := h.handle(ctx, from, body)
	return Receipt{Served: true, Reply: reply}, err
}
