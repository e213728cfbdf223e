package lend

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// maxBrokers bounds a lender's calls at night, when each volume of a sponsor that sleeps has another broker.
	maxBrokers = 48
	// brokerPatience bounds a round of calls to brokers. A lid that closes gives about as long.
	brokerPatience = 2 * time.Second
)

// brokers is what a lender has told each.
type brokers struct {
	mu   sync.Mutex // held for a whole round of calls, so that an older word never overtakes a newer
	told map[identity.Key]word
}

type word struct {
	loan serve.Loan
	at   clock.Instant
}

// Withdraw tells the brokers that this device is about to sleep or stop. The next round takes that back.
func (l *Lender) Withdraw(ctx context.Context) { l.tellBrokers(ctx, false) }

// byBroker sorts the loans, for the brokers that have the most of them.
func (l *Lender) byBroker(serving bool) map[identity.Key]serve.Loan {
	all, cost := map[identity.Key]serve.Loan{}, l.cfg.Device.Cost()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, v := range slices.Sorted(maps.Keys(l.loans)) {
		broker := l.brokerOf(l.loans[v].hosts)
		loan := all[broker]
		if serving && l.loans[v].ready {
			loan.Served = append(loan.Served, v)
		} else {
			loan.Claimed = append(loan.Claimed, v)
		}
		loan.Cost = cost
		all[broker] = loan
	}
	delete(all, identity.Key{})
	size := func(broker identity.Key) int { return len(all[broker].Served) + len(all[broker].Claimed) }
	keys := slices.SortedFunc(maps.Keys(all), identity.Key.Compare)
	slices.SortStableFunc(keys, func(a, b identity.Key) int { return size(b) - size(a) })
	for _, broker := range keys[min(len(keys), maxBrokers):] {
		delete(all, broker)
	}
	return all
}

// tellBrokers calls those whose volumes have changed, or whose lease is half over.
func (l *Lender) tellBrokers(ctx context.Context, serving bool) {
	b := &l.brokers
	b.mu.Lock()
	defer b.mu.Unlock()
	loans := l.byBroker(serving)
	for broker, last := range b.told {
		// A sponsor that sleeps is told nothing, so that it still counts this lender when it wakes.
		_, stays := loans[broker]
		if !stays && !l.cfg.Presence.Asleep(broker) && !reflect.DeepEqual(last.loan, serve.Loan{}) {
			loans[broker] = serve.Loan{}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, brokerPatience)
	defer cancel()
	var (
		calling sync.WaitGroup
		mu      sync.Mutex
		told    = map[identity.Key]word{}
	)
	for broker, loan := range loans {
		calling.Go(func() {
			said := b.told[broker]
			if !said.standsFor(loan) {
				said = word{loan: loan}
				_, err := serve.LendMethod.Call(ctx, l.cfg.Endpoint, rpc.Call{To: broker, Class: pace.Index}, loan)
				if err == nil {
					said.at = clock.Now()
				}
			}
			mu.Lock()
			defer mu.Unlock()
			told[broker] = said
		})
	}
	calling.Wait()
	b.told = told
}

// standsFor reports whether a broker need not be told of a loan. A lender that rests so makes hardly any calls.
func (w word) standsFor(loan serve.Loan) bool {
	lasts := serve.LoanLease/2 - tick/2
	if len(loan.Served) == 0 {
		lasts = time.Hour
	}
	return !w.at.IsZero() && w.at.Elapsed() < lasts && reflect.DeepEqual(w.loan, loan)
}
