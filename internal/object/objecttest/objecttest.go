// Package objecttest runs the real object layer over an index and blocks held in memory.
package objecttest

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// Hosts stands for all the hosts of a cooperative.
type Hosts struct {
	mu       sync.Mutex
	records  map[index.Bucket]map[index.Name]index.Record
	blocks   map[block.ID][]byte
	reserved map[record.Key]index.Stamp
	barriers map[record.Key]index.Stamp // of the latest conditional record
	verdicts map[index.Closing]bool
	made     sync.Map // the records of the writes that had IDs
	fences   uint64   // how many epochs have ended
	indexErr error
	blockErr error

	twins      sync.Map // the volumes of cloned blocks
	prefetched []uint32
}

// New makes a gateway of a new member, on hosts of its own.
func New(t testing.TB) *object.Gateway {
	t.Helper()
	return NewHosts().Gateway(identity.Generate())
}

// NewHosts makes empty hosts.
func NewHosts() *Hosts {
	return &Hosts{
		records: map[index.Bucket]map[index.Name]index.Record{}, blocks: map[block.ID][]byte{},
		reserved: map[record.Key]index.Stamp{}, barriers: map[record.Key]index.Stamp{}, verdicts: map[index.Closing]bool{},
	}
}

// Gateway makes another gateway of a member.
func (h *Hosts) Gateway(member identity.Secret) *object.Gateway {
	return h.GatewayWithEras(member, nil)
}

// GatewayWithEras is Gateway for members whose keys change.
func (h *Hosts) GatewayWithEras(member identity.Secret, eras seal.Eras) *object.Gateway {
	config := h.Config(member)
	config.Eras = eras
	return object.New(config)
}

// Config is that of a Gateway, for a test to change.
func (h *Hosts) Config(member identity.Secret) object.Config {
	return object.Config{Member: member, Index: seats{h, member.Key()}, Blocks: holders{h}}
}

// Fail makes every index call and every block call fail with these errors, until they are set to nil.
func (h *Hosts) Fail(indexErr, blockErr error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.indexErr, h.blockErr = indexErr, blockErr
}

// Tamper lets a test read or change all that the hosts hold.
func (h *Hosts) Tamper(change func(map[index.Bucket]map[index.Name]index.Record, map[block.ID][]byte)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change(h.records, h.blocks)
}

type seats struct {
	*Hosts
	member identity.Key
}

// admit returns the policy as it stands.
func (s seats) admit(bucket index.Bucket, write bool) (index.Record, error) {
	policy := s.records[bucket][index.PolicyName]
	if bucket.Owner != s.member && !index.Allows(policy.Grants, s.member, write) {
		return index.Record{}, index.Ungranted{Gone: policy.Entry.Deleted, Floor: policy.Floor}
	}
	return policy, s.indexErr
}

// settled returns the policy. A closing that has no verdict yet is given one at once.
func (s seats) settled(bucket index.Bucket) index.Record {
	policy := s.records[bucket][index.PolicyName]
	if policy.Closing != nil && s.decide(*policy.Closing, false) {
		policy.Entry.Deleted, policy.Floor = true, policy.Closing.Floor
	}
	return policy
}

func (s seats) decide(closing index.Closing, deleted bool) bool {
	if _, decided := s.verdicts[closing]; !decided {
		s.verdicts[closing] = deleted
	}
	return s.verdicts[closing]
}

func (s seats) Decide(_ context.Context, _ index.Bucket, closing index.Closing, deleted bool, _ uint64) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.decide(closing, deleted), s.indexErr
}

func (s seats) current(bucket index.Bucket, name index.Name) index.Record {
	if name == index.PolicyName {
		return s.settled(bucket)
	}
	if r := s.records[bucket][name]; r.Entry.Stamp.Counter >= s.settled(bucket).Floor {
		return r
	}
	return index.Record{}
}

func (s seats) Get(_ context.Context, bucket index.Bucket, name index.Name) (index.Lookup, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	policy, err := s.admit(bucket, false)
	return index.Lookup{Record: s.current(bucket, name), Policy: policy.Entry.Stamp, Generation: 1, Epoch: s.epoch()}, err
}

func (s seats) epoch() uint64 { return s.fences + 1 }

func (s seats) Fence(_ context.Context, _ index.Bucket, epoch uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fences = max(s.fences, epoch)
	return s.indexErr
}

func (s seats) ReserveInBatch(ctx context.Context, bucket index.Bucket, name index.Name) (index.Reservation, error) {
	return s.Reserve(ctx, bucket, name)
}

func (s seats) Reserve(_ context.Context, bucket index.Bucket, name index.Name) (index.Reservation, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	policy, err := s.admit(bucket, true)
	key := record.Key{Bucket: bucket.ID(), Name: name}
	prior := slices.MaxFunc([]index.Stamp{s.reserved[key], s.records[bucket][name].Entry.Stamp}, index.Stamp.Compare)
	counter, _ := record.NextCounter(prior.Counter, s.epoch(), policy.Floor)
	s.reserved[key] = index.Stamp{Counter: counter, Tie: rand.Uint64()}
	held := s.current(bucket, name)
	reservation := index.Reservation{Stamp: s.reserved[key], Policy: policy.Entry.Stamp, Generation: 1}
	now := time.Now()
	reservation.Promised, reservation.Taken = now, now
	reservation.Uptime = index.Uptime{}.Add(now.UnixMilli())
	reservation.Slowest = index.Moment{Date: now, Uptime: reservation.Uptime}
	reservation.Write = index.WriteID(reservation.Stamp.Tie)
	reservation.Current = index.Lookup{Record: held, Policy: policy.Entry.Stamp, Generation: 1}
	if !held.Entry.Stamp.IsZero() {
		reservation.Held = []index.Entry{held.Entry}
	}
	return reservation, err
}

func (s seats) Contents(
	_ context.Context, bucket index.Bucket, policy index.Record, _ *index.Cursor, _ *admit.Request,
	check func(index.Lookup) error,
) (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.admit(bucket, true)
	for name, r := range s.records[bucket] {
		if err == nil && name != index.PolicyName && !r.Entry.Deleted && r.Entry.Stamp.Counter >= policy.Floor {
			err = check(index.Lookup{Record: r})
		}
	}
	return 1, err
}

func (s seats) GetHinted(
	ctx context.Context, bucket index.Bucket, name index.Name, hint func(index.Record),
) (index.Lookup, error) {
	lookup, err := s.Get(ctx, bucket, name)
	if err == nil && hint != nil && !lookup.Record.Entry.Stamp.IsZero() {
		hint(lookup.Record)
	}
	return lookup, err
}

func (seats) Prepare(context.Context, index.Bucket, index.Record, uint64) {}

func (s seats) Put(_ context.Context, bucket index.Bucket, r index.Record, _ uint64) (index.Result, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.put(bucket, r)
}

func (s seats) put(bucket index.Bucket, r index.Record) (index.Result, error) {
	name, stamp := r.Entry.Name, r.Entry.Stamp
	r.Taken = time.Now().UnixMilli()
	policy, err := s.admit(bucket, true)
	switch {
	case err != nil:
	case stamp.Compare(s.barriers[record.Key{Bucket: bucket.ID(), Name: name}]) < 0,
		!r.Under.IsZero() && r.Under != policy.Entry.Stamp && stamp.Epoch() < s.epoch():
		err = new(index.Barred)
	case name != index.PolicyName && !r.Entry.Deleted && stamp.Counter < s.settled(bucket).Floor:
		err = index.ErrDeleted
	case stamp.Compare(s.records[bucket][name].Entry.Stamp) > 0:
		if s.records[bucket] == nil {
			s.records[bucket] = map[index.Name]index.Record{}
		}
		s.records[bucket][name] = r
	}
	switch {
	case errors.Is(err, index.ErrDeleted), errors.Is(err, index.ErrQuota):
		return index.Result{Outcome: index.Refused}, err
	case err != nil:
		return index.Result{Outcome: index.Unknown}, err
	case r.Write != 0:
		s.made.Store(r.Write, r)
	}
	return index.Result{Outcome: index.Applied, Stamp: stamp}, nil
}

func (s seats) Update(ctx context.Context, bucket index.Bucket, name index.Name, edit index.Edit) (index.Result, error) {
	for {
		reserved, err := s.Reserve(ctx, bucket, name)
		if err != nil && (edit.Retried || edit.Resumes != nil) {
			return index.Result{Outcome: index.Unknown}, err
		}
		if err != nil {
			return index.Result{Outcome: index.Refused}, err
		}
		parent := reserved.Current.Record
		_, inTrail := parent.Includes(edit.ID)
		if made, done := s.made.Load(edit.ID); done && (inTrail || edit.Retried && edit.Unconditional) {
			earlier := &index.Lookup{Record: made.(index.Record), Policy: reserved.Policy}
			return index.Result{Outcome: index.Applied, Stamp: earlier.Record.Entry.Stamp, Repeated: true, Earlier: earlier}, nil
		}
		r, _, err := edit.Next(reserved)
		if err != nil {
			return index.Result{Outcome: index.Refused}, err
		}
		r.Parent = parent.Entry.Stamp
		r.Lineage = record.Lineage{Write: edit.ID, Exact: true, Trail: parent.NextTrail()}
		if result, err := s.swap(bucket, r); !errors.Is(err, index.ErrOutranked) {
			return result, err
		}
	}
}

// swap stores a record if its parent is still current.
func (s seats) swap(bucket index.Bucket, r index.Record) (index.Result, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current(bucket, r.Entry.Name).Entry.Stamp != r.Parent {
		return index.Result{}, index.ErrOutranked
	}
	result, err := s.put(bucket, r)
	if err == nil {
		s.barriers[record.Key{Bucket: bucket.ID(), Name: r.Entry.Name}] = r.Entry.Stamp
	}
	return result, err
}

func (s seats) Changes(
	_ context.Context, bucket index.Bucket, _ *index.Cursor, apply func([]index.Entry) error,
) (index.Stamp, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	policy, err := s.admit(bucket, false)
	if err != nil {
		return index.Stamp{}, err
	}
	var entries []index.Entry
	for _, record := range s.records[bucket] {
		entries = append(entries, record.Entry)
	}
	return policy.Entry.Stamp, apply(entries)
}

type holders struct{ *Hosts }

type upload struct {
	*Hosts
	id block.ID
}

func (h holders) NewUpload(
	_ context.Context, partition uint16, key block.UploadKey, _ block.UploadID, _ int64,
) block.Upload {
	return upload{h.Hosts, block.ID{Partition: partition, Upload: key.ID}}
}

func (h holders) NewPrivateUpload(
	ctx context.Context, partition uint16, key block.UploadKey, affinity block.UploadID, size int64,
) block.Upload {
	return h.NewUpload(ctx, partition, key, affinity, size)
}

func (h holders) Clone(_ context.Context, twin block.Twin) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	data, held := h.blocks[twin.Source.ID]
	if !held || h.blockErr != nil || twin.Source.Volume != h.volumeOf(twin.Source.ID) {
		return block.ErrNotHeld
	}
	h.blocks[twin.ID] = slices.Clone(data)
	h.twins.Store(twin.ID, twin.Source.Volume)
	return nil
}

func (h holders) volumeOf(id block.ID) block.Volume {
	if volume, isTwin := h.twins.Load(id); isTwin {
		return volume.(block.Volume)
	}
	return block.Volume(id.Seq / 3)
}

func (upload) TakeTurns(*admit.Request) {}

// Stripes has uploads put block by block, as among few homes.
func (upload) Stripes(context.Context) block.Stripes { return nil }

func (upload) StripesIn(block.Volume) block.Stripes { return nil }

func (upload) WhenSending(func(block.Volume)) {}

func (upload) Admit(context.Context) error { return nil }

func (upload) Reachable(context.Context) error { return nil }

// Put changes volume every third block, as a real upload does when holders sleep.
func (u upload) Put(_ context.Context, seq uint32, _ uint64, data []byte) (block.Volume, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.id.Seq = seq
	if u.blockErr == nil {
		u.blocks[u.id] = slices.Clone(data)
	}
	return block.Volume(seq / 3), u.blockErr
}

func (u upload) PutIn(ctx context.Context, volume block.Volume, seq uint32, generation uint64, data []byte) error {
	u.id.Seq = seq
	u.twins.Store(u.id, volume)
	_, err := u.Put(ctx, seq, generation, data)
	return err
}

func (h holders) Read(_ context.Context, read block.Read) ([]byte, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	data := h.blocks[read.Block]
	if h.blockErr != nil {
		return nil, h.blockErr
	}
	if len(data) != read.BlockSize || read.Volume != h.volumeOf(read.Block) {
		return nil, block.ErrMissing
	}
	data = data[read.Offset : read.Offset+read.Length]
	if read.Verify(read.Offset, data) != nil {
		return nil, block.ErrMissing
	}
	return data, nil
}

func (h holders) Prefetch(read block.Read) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.prefetched = append(h.prefetched, read.Block.Seq)
}

// Prefetched lists, in order, the numbers of the blocks that gateways have asked to have fetched ahead.
func (h *Hosts) Prefetched() []uint32 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(h.prefetched)))
}

func (holders) DropCache() {}

func (holders) Asleep(block.Volume) (some, all bool) { return false, false }

func (h holders) Unseen(_ context.Context, refs []block.Ref) []block.Ref {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(refs), func(ref block.Ref) bool { return h.blocks[ref.ID] != nil })
}
