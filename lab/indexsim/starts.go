package indexsim

import (
	"sync"
	"testing"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/parcel"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// starts checks that each epoch begins from one exact state, in two ways.
//
// Every seat that answers a gateway in an epoch must have had the same digest when it heard of it. And once a majority has
// answered in an epoch that began with some record of a name, no seat may show another that was last sent before that epoch.
type starts struct {
	mu       sync.Mutex
	began    map[hostInEpoch]record.Sum
	served   map[hostInEpoch]bool
	majority map[epoch]int
	sentIn   map[record.Stamp]uint64 // the last epoch in which its writer sent it
	shown    map[record.Key]map[showing]bool
}

type epoch struct {
	partition uint16
	number    uint64
}

type hostInEpoch struct {
	host identity.Key
	epoch
}

type showing struct {
	epoch uint64
	stamp record.Stamp
}

func newStarts() *starts {
	return &starts{
		began: map[hostInEpoch]record.Sum{}, served: map[hostInEpoch]bool{}, majority: map[epoch]int{},
		sentIn: map[record.Stamp]uint64{}, shown: map[record.Key]map[showing]bool{},
	}
}

// heard notes a host's digest. Only the first run that hears of an epoch can serve in it.
func (s *starts) heard(host identity.Key, config seat.Config, records record.Sum) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := hostInEpoch{host, epoch{config.Partition, config.Epoch}}
	s.majority[key.epoch] = config.Majority()
	if _, again := s.began[key]; !again {
		s.began[key] = records
	}
}

// sent notes a call as it leaves.
func (s *starts) sent(call rpc.Call) {
	var handed parcel.Parcel
	if call.Method == parcel.Hand.Method && codec.Unmarshal(call.Body, &handed) == nil { // it decodes as one of these
		s.sent(rpc.Call{Method: wire.Put.Method, Body: handed.Body})
		s.sent(rpc.Call{Method: wire.PutBatch.Method, Body: handed.Body})
	}
	var one wire.Request[wire.PutRequest]
	if call.Method == wire.Put.Method && codec.Unmarshal(call.Body, &one) == nil && one.Body.Holder == nil {
		s.sentRecord(one.Body.Body, one.Body.Cert.Epoch)
	}
	var batch wire.Request[wire.PutBatchRequest]
	if call.Method == wire.PutBatch.Method && codec.Unmarshal(call.Body, &batch) == nil {
		for _, body := range batch.Body.Bodies {
			s.sentRecord(body, batch.Body.Epoch)
		}
	}
}

func (s *starts) sentRecord(body []byte, epoch uint64) {
	signed, _ := record.Decode(body) // the simulation sends only sound ones, and empty ones in a batch
	s.mu.Lock()
	defer s.mu.Unlock()
	stamp := signed.Record.Entry.Stamp
	s.sentIn[stamp] = max(s.sentIn[stamp], epoch)
}

// answered notes a reply.
func (s *starts) answered(call rpc.Call, reply []byte) {
	var one wire.Request[wire.GetRequest]
	var a wire.Reply[wire.GetReply]
	if call.Method == wire.Get.Method && codec.Unmarshal(call.Body, &one) == nil && codec.Unmarshal(reply, &a) == nil {
		s.showed(call.To, a.Header, record.Key{Bucket: one.Body.Bucket.ID(), Name: one.Body.Name}, a.Body.Stamp)
	}
	var many wire.Request[wire.GetManyRequest]
	var all wire.Reply[[]wire.GetReply]
	if call.Method == wire.GetMany.Method && codec.Unmarshal(call.Body, &many) == nil && codec.Unmarshal(reply, &all) == nil {
		for i, shown := range all.Body {
			s.showed(call.To, all.Header, record.Key{Bucket: many.Body.Bucket.ID(), Name: many.Body.Names[i].Name}, shown.Stamp)
		}
	}
}

func (s *starts) showed(host identity.Key, head wire.ReplyHeader, key record.Key, stamp record.Stamp) {
	if head.Status != wire.OK {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.served[hostInEpoch{host, epoch{key.Bucket.Partition(), head.Epoch}}] = true
	if s.shown[key] == nil {
		s.shown[key] = map[showing]bool{}
	}
	s.shown[key][showing{head.Epoch, stamp}] = true
}

// check returns how many epochs more than one seat has served in.
func (s *starts) check(t *testing.T) (compared int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	digests := map[epoch][]record.Sum{}
	for host := range s.served {
		if sum, honest := s.began[host]; honest { // a liar runs no server
			digests[host.epoch] = append(digests[host.epoch], sum)
		}
	}
	for e, sums := range digests {
		if len(sums) > 1 {
			compared++
		}
		for _, sum := range sums {
			if sum != sums[0] {
				t.Errorf("the seats that serve epoch %d began it with different records: %v", e.number, sums)
				break
			}
		}
	}
	for key, shown := range s.shown {
		for start := range shown {
			if e := (epoch{key.Bucket.Partition(), start.epoch}); len(digests[e]) < s.majority[e] {
				continue // it may be void
			}
			for later := range shown {
				if s.surfaces(start, later) {
					t.Errorf("epoch %d began with %v for %x, and epoch %d shows %v", start.epoch, start.stamp, key.Name, later.epoch, later.stamp)
					return compared
				}
			}
		}
	}
	return compared
}

// surfaces reports whether the later record is one that an epoch began without. An absence does not count,
// as each seat drops old tombstones in its own time.
func (s *starts) surfaces(start, later showing) bool {
	before := func(stamp record.Stamp) bool { return s.sentIn[stamp] < start.epoch }
	return later.epoch >= start.epoch && before(start.stamp) && before(later.stamp) &&
		!start.stamp.IsZero() && !later.stamp.IsZero() && later.stamp != start.stamp
}
