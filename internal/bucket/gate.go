package bucket

// The code of a bucket that is shared with everyone gets passed round, and outlasts a membership. So it opens the keys
// only together with the key of the policy's gate, which only present members get, and which is drawn anew whenever
// anybody is shut out. The policy wraps that key to a few members. Any other asks a device of one of those, so a
// newcomer does not wait for the owner.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// gateHolders is how many members a policy wraps that key to. Each takes 116 bytes, which every guest fetches.
	gateHolders = 64
	// A member asks one device, and twice as many more after each askPause, for askLimit at most.
	askPause, askLimit = 300 * time.Millisecond, 10 * time.Second

	gatePurpose, handedPurpose = "keyroute gate v1", "keyroute handed gate v1"
)

var errNoGateKey = fmt.Errorf("%w: this bucket is shared with everyone, and no member's computer that can give you its "+
	"present key is on. Try again later, or ask its owner to run Keyroute", ErrUnavailable)

// gate is the part of a policy that keeps all but members out of a bucket that is shared with everyone.
type gate struct {
	ID      seal.KeyID              `cbor:"1,keyasint"`
	Check   seal.Key                `cbor:"2,keyasint"`
	Holders map[identity.Key][]byte `cbor:"3,keyasint"` // the key, wrapped to each
}

// gateRequest has all that the holder needs, so that it makes no call of its own.
type gateRequest struct {
	Bucket  [16]byte `cbor:"1,keyasint"`
	Out     excluded `cbor:"2,keyasint"`
	Wrapped []byte   `cbor:"3,keyasint"` // to the receiver's member
}

// purpose binds the key to the list of those who must not get it, so that no asker can shorten that.
func (q gateRequest) purpose() string {
	return fmt.Sprintf("%s %x", gatePurpose, sha256.Sum256(codec.Marshal([]any{q.Bucket, q.Out})))
}

// handedKey is wrapped to an era of the asker's member. So neither a laptop nor a revoked device can open it.
type handedKey struct {
	Era     int    `cbor:"1,keyasint"`
	Wrapped []byte `cbor:"2,keyasint"`
}

var handGateKey = rpc.Typed[gateRequest, handedKey]{Method: rpc.Method{
	ID: 181, Name: "object.gatekey", Access: rpc.Members, ReadOnly: true, MaxRequest: 1 << 20, Level: level.Fourth,
}}

// chooseGateHolders takes the owner, and members at random. It passes over those of whom this device has old keys.
func (b *Bucket) chooseGateHolders(out excluded, members []identity.Key) map[identity.Key]identity.Key {
	members = slices.Clone(members)
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	chosen := map[identity.Key]identity.Key{}
	for _, member := range slices.Insert(members, 0, b.ID.Owner) {
		if era, key := b.set.Eras.Of(member); era == out.Eras[member] && !out.hasGone(member) {
			chosen[member] = key
		}
		if len(chosen) == gateHolders {
			break
		}
	}
	return chosen
}

// closeGate returns p's gate as it is to be stored, and its key.
func (b *Bucket) closeGate(p *policy) (*gate, seal.Key, error) {
	key, err := b.ownKeys.Gate(p.gate.ID)
	if err != nil {
		return nil, key, err
	}
	g := &gate{ID: p.gate.ID, Check: key.Check(), Holders: map[identity.Key][]byte{}}
	purpose := gateRequest{Bucket: b.ID.ID(), Out: p.out}.purpose()
	for member, public := range p.gateTo {
		// A member chooses their later keys, and with one that is unusable must shut out only themselves.
		if wrapped, err := seal.WrapTo(public, purpose, key[:]); err == nil {
			g.Holders[member] = wrapped
		}
	}
	return g, key, nil
}

func (g *gate) opensWith(key []byte) bool {
	return len(key) == len(seal.Key{}) && seal.Key(key).Check() == g.Check
}

func (b *Bucket) requestTo(holder identity.Key, p *policy) gateRequest {
	return gateRequest{Bucket: b.ID.ID(), Out: p.out, Wrapped: p.gate.Holders[holder]}
}

func (set *Set) unwrapGateKey(q gateRequest) ([]byte, error) {
	return set.member.UnwrapIn(q.Out.Eras[set.member.Key()], q.purpose(), q.Wrapped)
}

// gateKeyAtHand returns the key of p's gate if that takes no call, or nil.
func (b *Bucket) gateKeyAtHand(p *policy) *seal.Key {
	if s := b.share.Load(); s != nil && s.Gate != nil && p.gate.opensWith(s.Gate[:]) {
		return s.Gate
	}
	if key, known := b.set.gateKeys.Get(p.gate.Check); known {
		return &key
	}
	if key, _ := b.set.unwrapGateKey(b.requestTo(b.set.member.Key(), p)); p.gate.opensWith(key) {
		return new(seal.Key(key))
	}
	return nil
}

// wantsGateKey reports whether this member has a code, and must ask for the key that goes with it.
func (b *Bucket) wantsGateKey(p *policy) bool {
	s := b.share.Load()
	return s != nil && s.Link != nil && p.gate != nil && b.gateKeyAtHand(p) == nil
}

// fetchGateKey makes gateKeyAtHand succeed. Requests that need it at the same time share one search.
func (b *Bucket) fetchGateKey(ctx context.Context, p *policy) error {
	search := b.set.gateSearches.DoChan(string(p.gate.Check[:]), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), askLimit)
		defer cancel()
		key, err := b.askHolders(ctx, p)
		if err == nil {
			b.set.gateKeys.Add(p.gate.Check, key)
			b.set.itself.use(b.state).keepGateKey(ctx, key)
		}
		return nil, err
	})
	select {
	case result := <-search:
		return result.Err
	case <-ctx.Done():
		return Explain(ctx.Err())
	}
}

// askHolders begins with the owner's devices, as a new key mostly means that one of them has just run.
func (b *Bucket) askHolders(ctx context.Context, p *policy) (seal.Key, error) {
	guests := b.set.guests
	if guests.endpoint == nil {
		return seal.Key{}, errNoGateKey
	}
	var owners, others []roster.Device
	for _, device := range guests.members.Current().Gateways() {
		if device.Member == b.ID.Owner {
			owners = append(owners, device)
		} else if p.gate.Holders[device.Member] != nil {
			others = append(others, device)
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	devices := slices.Concat(owners, others)

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan []byte, len(devices))
	for i, device := range devices {
		go func() {
			var key []byte
			if wave := bits.Len(uint(i+1)) - 1; wake.After(ctx, time.Duration(wave)*askPause) {
				key = b.askHolder(ctx, device, p)
			}
			answers <- key
		}()
	}
	for range devices {
		if key := <-answers; p.gate.opensWith(key) {
			return seal.Key(key), nil
		}
	}
	return seal.Key{}, errNoGateKey
}

// askHolder returns nil if the device is off, or refuses.
func (b *Bucket) askHolder(ctx context.Context, device roster.Device, p *policy) []byte {
	call := rpc.Call{To: device.Key, Class: pace.Index}
	handed, err := handGateKey.Call(ctx, b.set.guests.endpoint, call, b.requestTo(device.Member, p))
	if err != nil {
		return nil
	}
	key, _ := b.set.member.UnwrapIn(handed.Era, handedPurpose, handed.Wrapped)
	return key
}

// keepGateKey stores the key in the catalog, so that this member's devices need not ask after each start.
func (b *Bucket) keepGateKey(ctx context.Context, key seal.Key) {
	if b.sharedAs != "" {
		b.amendShare(ctx, func(s *format.Share) { s.Gate = &key })
	}
}

// handOver gives a gate's key to another member. This device may be behind the owner's, so it also goes by the
// policy's word on who is shut out.
func (set *Set) handOver(_ context.Context, from identity.Key, q gateRequest) (handedKey, error) {
	asker, admitted := set.guests.members.Current().Device(from)
	era, public := set.Eras.Of(asker.Member)
	if !admitted || q.Out.hasGone(asker.Member) || era < q.Out.Eras[asker.Member] || set.Eras.Leaked(asker.Member) {
		return handedKey{}, rpc.ErrDenied
	}
	key, err := set.unwrapGateKey(q)
	if err != nil {
		return handedKey{}, err
	}
	wrapped, err := seal.WrapTo(public, handedPurpose, key)
	return handedKey{Era: era, Wrapped: wrapped}, err
}
