package gossip

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// endless adds a node that says that its roster differs, and gives a page of so many statements after each pause, for ever.
// It counts the most that one pull has taken.
func (v *village) endless(name string, pause time.Duration, page int, one statement.Statement) (most *atomic.Int64) {
	e, sent, encoded := v.net.Add(key(name), nil), new(atomic.Int64), codec.Marshal(one)
	most = new(atomic.Int64)
	compareMethod.Handle(e, func(context.Context, identity.Key, summary) (summary, error) {
		return summary{Digest: roster.Hash{1}}, nil
	})
	listMethod.Handle(e, func(ctx context.Context, _ identity.Key, r listRequest) (listReply, error) {
		if r.After == (roster.Hash{}) {
			sent.Store(0)
		}
		wake.After(ctx, pause)
		ids := make([]roster.Hash, page)
		for i := range ids {
			binary.BigEndian.PutUint32(ids[i][:], uint32(i+1))
		}
		return listReply{IDs: ids, More: true}, nil
	})
	fetchMethod.Handle(e, func(_ context.Context, _ identity.Key, r fetchRequest) (reply fetchReply, _ error) {
		for ; reply.Done < len(r.IDs) && reply.Done*len(encoded) < pageBytes; reply.Done++ {
			reply.Statements = append(reply.Statements, encoded)
		}
		most.Store(max(most.Load(), sent.Add(int64(reply.Done))))
		return reply, nil
	})
	return most
}

var bareMotion = statement.Statement{Motion: &statement.Motion{Kind: statement.AdmitHome}}

func TestSlowNeighboursHideNoRevocation(t *testing.T) {
	for name, owner := range map[string]func(int) string{
		"strangers":            nil,
		"one member's devices": func(int) string { return "m5" },
		"four members'":        func(i int) string { return fmt.Sprint("m", 5+i%4) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v, links := emptyVillage(t, 9), []string{"m1-host"}
				var claims []statement.Statement
				for i := range 80 {
					links = append(links, fmt.Sprint("slow", i))
					if v.endless(links[i+1], 15*time.Second, 1024, bareMotion); owner != nil {
						claims = append(claims, v.Claim(owner(i), links[i+1], ""))
					}
				}
				host, _ := v.start("m0-host", v.Charter, links...)
				other, _ := v.start("m1-host", v.Charter, "m0-host")
				v.tell(host, claims...)
				time.Sleep(10 * time.Minute)
				v.tell(other, v.Revoke("m2", "m2-pc"))
				v.wantEverywhere(5*time.Second, "!m2-pc", host)
			})
		})
	}
}

// The laptop has slept while its only neighbour joined, and another neighbour gives one statement every 15 s.
func TestAnOldRosterCatchesUpFromANewcomerBesideASlowStranger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := emptyVillage(t, 9)
		v.endless("slow", 15*time.Second, 1, bareMotion)
		host, _ := v.start("m0-host", v.Charter, "slow", "new-pc")
		time.Sleep(5 * time.Minute)
		newcomer, _ := v.start("new-pc", v.Charter)
		v.tell(newcomer, v.Claim("m1", "new-pc", ""), v.Revoke("m2", "m2-pc"))
		v.wantEverywhere(time.Hour, "new-pc !m2-pc", host)
	})
}

func TestAStrangersRosterCannotFillMemory(t *testing.T) {
	long := statement.Statement{Motion: &statement.Motion{Kind: statement.Settle, Keep: make([]roster.Hash, statement.MaxListed)}}
	for one, limit := range map[*statement.Statement]int64{&bareMotion: 20_000, &long: 100} {
		synctest.Test(t, func(t *testing.T) {
			v := emptyVillage(t, 9)
			most := v.endless("stranger", 0, pageIDs, *one)
			_, host := v.start("m0-host", v.Charter, "stranger")
			for host.Calls(listMethod.Method) == 0 {
				time.Sleep(time.Second)
			}
			if time.Sleep(5 * time.Second); most.Load() > limit {
				t.Errorf("one pull took %d motions", most.Load())
			}
		})
	}
}
