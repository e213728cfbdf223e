package serve

import (
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

func TestAFalseComplaintHasNoLenderPassedOver(t *testing.T) {
	net := rpctest.New()
	defer net.Close()
	broker, lender, liar, reader := identity.Key{1}, identity.Key{2}, identity.Key{3}, identity.Key{4}
	s, call := New(net.Add(broker, nil), oneBlock(nil)), rpc.Call{To: broker}
	_, err := LendMethod.Call(t.Context(), net.Add(lender, nil), call, Loan{Served: []block.Volume{7}})
	if named := s.loans.refer(time.Now(), 7, reader); err != nil || len(named) != 1 {
		t.Fatalf("at first %v are named: %v", named, err)
	}
	complaint := Notice{Lender: Lender{Key: lender}, Faulty: true} // of a device that was never referred to it
	if _, err = KeepMethod.Call(t.Context(), net.Add(liar, nil), call, complaint); err != nil {
		t.Fatal(err)
	}
	if len(s.loans.refer(time.Now(), 7, reader)) == 0 {
		t.Error("the lender is no longer named")
	}
}

func TestOneMemberHasALenderPassedOverOnlyOnceInAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, lender, liar, reader := newLoans(), identity.Key{2}, identity.Key{3}, identity.Key{4}
		passedOver := 0
		for second := range 3600 {
			if second%10 == 0 {
				l.serve(t.Context(), lender, Loan{Served: []block.Volume{7}})
			}
			device := identity.Key{5, byte(second % 256)}
			l.refer(time.Now(), 7, device)
			l.complain(time.Now(), liar, device, lender)
			if time.Sleep(time.Second); len(l.refer(time.Now(), 7, reader)) == 0 {
				passedOver++
			}
		}
		if passedOver == 0 || passedOver > 120 {
			t.Errorf("the lender is passed over for %d s of an hour", passedOver)
		}
	})
}
