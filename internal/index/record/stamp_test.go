package record

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/mesh/identity"
)

// stamp is a trial of what would date a record. Two homes promised its version while its device was admitted. The
// version's Tie is the hash of a key that signed this one body and was then forgotten.
type stamp struct {
	_        struct{} `cbor:",toarray"`
	Epoch    uint64
	Device   identity.Key
	Once     identity.Key
	Body     identity.Signature
	Hosts    [2]identity.Key
	Promises [2]identity.Signature
}

func tieOf(key Key, once identity.Key) uint64 {
	sum := sha256.Sum256(codec.Marshal([]any{key, once}))
	return binary.BigEndian.Uint64(sum[:])
}

func (s stamp) promise(item Item) []byte {
	return codec.Marshal([]any{s.Epoch, s.Device, item.Key, item.Version})
}

func (s stamp) holds(item Item) bool {
	return item.Version.Tie == tieOf(item.Key, s.Once) && s.Once.Verify("body", item.Body, s.Body) &&
		s.Hosts[0].Verify("promise", s.promise(item), s.Promises[0]) && s.Hosts[1].Verify("promise", s.promise(item), s.Promises[1])
}

func BenchmarkStamp(b *testing.B) {
	member, once := identity.Generate(), identity.Generate()
	bucket := Bucket{Owner: member.Key()}
	version := Version{Counter: epochUnit + 1, Tie: tieOf(Key{Bucket: bucket.ID(), Name: Name{1}}, once.Key())}
	r := Record{Entry: Entry{Name: Name{1}, Version: version, Summary: make([]byte, 110)}, Detail: make([]byte, 120), Uploads: make([][16]byte, 1)}
	item, err := Sign(member, bucket, r, 1, nil)
	if err != nil {
		b.Fatal(err)
	}
	s := stamp{Epoch: 1, Device: identity.Generate().Key(), Once: once.Key(), Body: once.Sign("body", item.Body)}
	for i := range s.Hosts {
		host := identity.Generate()
		s.Hosts[i], s.Promises[i] = host.Key(), host.Sign("promise", s.promise(item))
	}
	for name, extra := range map[string]int{"plain": 0, "stamped": len(codec.Marshal(s))} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := Verify(item); err != nil || extra > 0 && !s.holds(item) {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(item.Body)+extra), "bytes")
		})
	}
}
