package index_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// padded is a member's signed record of a little over 1 MiB, in a new bucket of the scene's partition.
func (s scene) padded(member identity.Secret, n int, name index.Name) (index.Bucket, record.Item) {
	bucket := index.Bucket{Owner: member.Key(), Salt: [16]byte{15: byte(n)}}
	for i := 0; bucket.Partition() != s.Bucket.Partition(); i++ {
		copy(bucket.Salt[:], fmt.Sprint(i))
	}
	r := index.Record{Entry: index.Entry{Name: name, Stamp: index.Stamp{Counter: 1}}, Detail: make([]byte, 1<<20)}
	item, err := record.Sign(member, bucket, r, 1, nil)
	if err != nil {
		s.t.Fatal(err)
	}
	return bucket, item
}

func TestALyingSeatCannotPassOnRecordsWithoutLimit(t *testing.T) {
	const tries, quota = 60, 16 // MiB
	for way, limit := range map[string]uint64{
		"catch-up": 3 * quota, "write-back": 3 * quota, "policy": 3 * quota, "invented owners": quota, "notes that never expire": 2048,
	} {
		t.Run(way, func(t *testing.T) {
			play(t, indextest.Options{Homes: 5, Level: level.Checks}, func(s scene) { // or it would take none without certificates
				s.Roster.SetQuota(1)
				l := s.corrupt()
				keeper, victim := s.Gateway(fmt.Sprint("home ", l.self.Home)), l.honest[0]
				s.drop(func(from identity.Key, call rpc.Call) bool { // the other seats would only pass it round
					return call.Method == wire.Probe.Method || call.Method == wire.Survey.Method && call.To != l.self.Key
				})
				var offered atomic.Pointer[[]record.Item]
				l.Net.Remove(l.self.Key)
				l.endpoint = s.Net.Add(l.self.Key, nil)
				wire.Survey.Handle(l.endpoint, func(_ context.Context, _ identity.Key, q wire.SurveyRequest) (wire.SurveyReply, error) {
					if !q.Recent {
						return wire.SurveyReply{Sum: q.Sum}, nil
					}
					return wire.SurveyReply{Sum: record.Sum{Count: 1}, Recent: *offered.Load()}, nil
				})
				wire.Fetch.Handle(l.endpoint, func(context.Context, identity.Key, wire.FetchRequest) ([]record.Item, error) {
					return *offered.Load(), nil
				})
				wire.Check.Handle(l.endpoint, func(context.Context, identity.Key, wire.Claims) (wire.Claims, error) { return wire.Claims{}, nil })
				if way == "policy" { // so that the liar is among the first three to answer
					s.Net.Cut(victim.Key, l.honest[1].Key)
					s.Net.Cut(victim.Key, l.honest[2].Key)
				}
				for n := range tries {
					bucket, item := s.padded(keeper.Member, n, index.Name{1})
					switch way {
					case "policy":
						bucket, item = s.padded(keeper.Member, n, index.PolicyName)
					case "invented owners":
						bucket, item = s.padded(s.Member(fmt.Sprint("nobody ", n)), n, index.Name{1})
					}
					items := []record.Item{item}
					if way == "notes that never expire" {
						items = nil
						for i := range byte(100) {
							items = append(items, record.Item{Key: record.Key{Name: index.Name{byte(n), i}}, Stamp: index.Stamp{Counter: 1 << 40}})
						}
					}
					offered.Store(&items)
					to := rpc.Call{To: victim.Key}
					switch way {
					case "write-back":
						wire.Put.Call(s.t.Context(), keeper.Endpoint, to, wire.Request[wire.PutRequest]{
							Partition: l.news.Partition, Body: wire.PutRequest{Bucket: bucket, Body: item.Body, Holder: &l.self.Key}})
					case "policy":
						wire.Get.Call(s.t.Context(), s.gw.Endpoint, to, wire.Request[wire.GetRequest]{
							Partition: l.news.Partition, Body: wire.GetRequest{Bucket: bucket}})
					default:
						l.order(wire.CopyAhead, l.honest[:1], wire.Order{})
					}
				}
				if st, _ := victim.Seat(); st.Records > limit || st.Records < limit/2 {
					s.t.Errorf("a seat took %d records, want nearly %d", st.Records, limit)
				}
			})
		})
	}
}

// The one host whose word is doubted is the only source, for records that were stored under a larger quota.
func TestRecordsPastTheQuotaAreCopiedFromTheirOwnersLaptop(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 8}, func(s scene) {
		seats := s.Seats()
		keeper := s.Gateway(fmt.Sprint("home ", seats[0].Home))
		bucket := bucketOf(keeper.Member.Key(), s.Bucket.Partition())
		s.only(seats...)
		for i := range 55 {
			if err := s.putLarge(keeper, bucket, fmt.Sprint(i), false); err != nil {
				s.t.Fatal(err)
			}
		}
		s.Roster.SetQuota(1)
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			return call.Method == wire.Survey.Method && call.To != seats[0].Key
		})
		seats[3].Sleep()
		seats[4].Sleep()
		s.replaced(2*time.Minute, seats[3:5]...)
		if st := s.Latest(); len(st.Seats) != 6 || st.Records != 55 {
			s.t.Fatalf("%d seats hold %d records", len(st.Seats), st.Records)
		}
	})
}

func TestWritingToTheEmptiestSeatGainsLittle(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 7, AllPartitions: true}, func(s scene) {
		s.Roster.SetQuota(1)
		s.drop(func(_ identity.Key, call rpc.Call) bool { return call.Method == wire.Survey.Method }) // no standbys
		full := s.Seats()
		s.fillQuota("a", false, 15)
		empty := s.Hosts[slices.IndexFunc(s.Hosts, func(h *indextest.Host) bool { return !slices.Contains(full, h) })]
		p := uint16(0)
		for p == s.Bucket.Partition() || layout.Of(s.Roster.Current()).Partition(p, 1)[0].Key != empty.Key {
			p++
		}
		bucket, taken := bucketOf(s.Bucket.Owner, p), 0
		if _, err := s.gw.Get(s.t.Context(), bucket, name("a")); err != nil {
			s.t.Fatal(err)
		}
		for n := range 15 {
			r := index.Record{Entry: index.Entry{Name: name(fmt.Sprint(n)), Stamp: index.Stamp{Counter: 1}}, Detail: make([]byte, 1<<20)}
			if s.putEdited(empty, bucket, r, func(*index.Record) {}) == wire.OK {
				taken++
			}
		}
		if taken != 1 {
			s.t.Errorf("the seat took %d MiB, which catch-up would hand to five that are full", taken)
		}
	})
}

func TestAHostWithNoRoomLeftGivesUpItsSeat(t *testing.T) {
	play(t, indextest.Options{Homes: 6}, func(s scene) {
		s.put("a", "1")
		crowded := s.Seats()[0]
		crowded.Server.SetCrowded(true)
		s.replaced(time.Minute, crowded)
		before := s.Count("catchup_bytes_total")
		if err := s.putLarge(s.gw, s.Bucket, "b", false); err != nil {
			s.t.Fatal(err)
		}
		time.Sleep(time.Minute)
		if copied := s.Count("catchup_bytes_total") - before; copied > 1<<20 {
			s.t.Errorf("it went on as a standby, and copied %.0f bytes", copied)
		}

		for _, h := range s.Hosts {
			h.Server.SetCrowded(true)
		}
		time.Sleep(time.Minute)
		if err := s.putLarge(s.gw, s.Bucket, "c", false); !errors.Is(err, index.ErrQuota) {
			s.t.Errorf("a new record with no room anywhere: %v", err)
		}
		s.expect(s.gw, "a", "1")
		s.put("a", "")
		s.put("b", "")
	})
}
