package serve

// A member's device may lend disk, and then keeps the small objects of some volumes. It tells only each volume's
// broker, which names it to readers. So lenders are in neither the roster nor presence, however many there are.

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// LoanLease is how long a broker names a lender that it has heard from.
	LoanLease = 70 * time.Second
	// MaxLoans is the most volumes that one lender keeps.
	MaxLoans = 2048
	// loanMemory is how long a silent lender still counts as keeping its volumes. A night's sleep must move nothing.
	loanMemory = 48 * time.Hour
	// A broker remembers so many lenders, and so many for one volume.
	accountsKept, accountsPerVolume = 1024, 16
	// readersKept is how many of a lender's readers a broker remembers. A complaint follows its referral within seconds.
	readersKept = 32
	// forgiveAfter is how long a lender must go without a complaint, for the next to count as its first.
	forgiveAfter = 10 * time.Minute
)

// suspension is how long a lender goes unnamed after each complaint. A liar so costs fewer and fewer readers their
// time.
var suspension = budget.Backoff{First: 5 * time.Second, Max: time.Hour}

// LendMethod is a lender's word to a broker, which replaces its last.
var LendMethod = rpc.Typed[Loan, struct{}]{Method: rpc.Method{
	ID: 236, Name: "block.lend", Access: rpc.Members, ReadOnly: true,
	MaxRequest: block.SmallRequest + 3*MaxLoans, MaxReply: block.SmallReply,
}}

// Loan is what a lender keeps of one broker's volumes.
type Loan struct {
	Served []block.Volume `cbor:"1,keyasint,omitempty"`
	// Claimed volumes are not served now, as they are still being fetched or the lender rests. They need no other
	// lender.
	Claimed []block.Volume `cbor:"2,keyasint,omitempty"`
	Cost    Cost           `cbor:"3,keyasint,omitempty"`
}

// Lendable reports whether lenders keep such a block. Small objects are read far more for each byte than the rest.
func Lendable(id block.ID, size int) bool {
	return id.Seq == 0 && size < block.FullSize && !id.IsParity()
}

// loans is a broker's table. All of it is hints.
type loans struct {
	mu       sync.Mutex
	accounts *simplelru.LRU[identity.Key, *account]
	volumes  map[block.Volume][]*account
	served   time.Time // when any lender last said that it serves something
}

type account struct {
	Loan      // with Served sorted
	key       identity.Key
	heard     time.Time
	suspended time.Duration  // by the latest complaint
	until     time.Time      // of that suspension
	doubted   bool           // there has been a complaint since it was heard
	referred  []identity.Key // the latest readers to whom it has been named
	accusers  []identity.Key // the members whose complaints have counted since it was last forgiven
}

func newLoans() *loans {
	l := &loans{volumes: map[block.Volume][]*account{}}
	unlist := func(_ identity.Key, a *account) { l.unlist(a) }
	l.accounts, _ = simplelru.NewLRU(accountsKept, unlist) // fails only for a size below one
	return l
}

func (l *loans) serve(_ context.Context, from identity.Key, loan Loan) (struct{}, error) {
	if len(loan.Served)+len(loan.Claimed) > MaxLoans {
		return struct{}{}, rpc.ErrTooLarge
	}
	slices.Sort(loan.Served)
	l.mu.Lock()
	defer l.mu.Unlock()
	a, known := l.accounts.Get(from)
	if !known {
		a = &account{key: from}
		l.accounts.Add(from, a)
	}
	l.unlist(a)
	a.Loan, a.heard, a.doubted = loan, time.Now(), false
	if len(loan.Served) > 0 {
		l.served = a.heard
	}
	for _, v := range slices.Concat(loan.Served, loan.Claimed) {
		listed := l.volumes[v]
		if !slices.Contains(listed, a) { // the one that has been silent for longest makes room
			l.volumes[v] = append(listed[max(0, len(listed)+1-accountsPerVolume):], a)
		}
	}
	return struct{}{}, nil
}

// unlist needs l.mu.
func (l *loans) unlist(a *account) {
	for _, v := range slices.Concat(a.Served, a.Claimed) {
		l.volumes[v] = slices.DeleteFunc(l.volumes[v], func(other *account) bool { return other == a })
		if len(l.volumes[v]) == 0 {
			delete(l.volumes, v)
		}
	}
}

// add fills up the lenders that an offer names.
func (l *loans) add(o *Offer, now time.Time, q Query, reader identity.Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	o.Brokers = now.Sub(l.served) < LoanLease
	if q.Lendable && o.Brokers {
		o.Lenders = append(o.Lenders, l.refer(now, q.Ref.Volume, reader)...)
		o.Lenders = o.Lenders[:min(len(o.Lenders), Referrals)]
	}
}

// refer returns the lenders that should be serving a volume now, the cheapest first. It needs l.mu.
func (l *loans) refer(now time.Time, v block.Volume, reader identity.Key) (named []Lender) {
	for _, a := range l.volumes[v] {
		_, serves := slices.BinarySearch(a.Served, v)
		trusted := !a.doubted && now.After(a.until)
		if serves && trusted && a.key != reader && now.Sub(a.heard) < LoanLease {
			named = append(named, Lender{Key: a.key, Has: AllChunks, Cost: a.Cost, OnDisk: true})
			a.referred = withLatest(a.referred, reader)
		}
	}
	rand.Shuffle(len(named), func(a, b int) { named[a], named[b] = named[b], named[a] })
	slices.SortStableFunc(named, func(a, b Lender) int { return cmp.Compare(a.Cost, b.Cost) })
	return named
}

// complain takes a reader's word that a lender was silent, slow or wrong. One that has gone to sleep is not heard
// again, and so costs no second reader any time.
//
// A reader may lie. So it must have been referred to the lender, and its member's word counts once until the lender is
// forgiven, however many devices they have.
func (l *loans) complain(now time.Time, member, reader, lender identity.Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	a, known := l.accounts.Peek(lender)
	if !known || !slices.Contains(a.referred, reader) || a.doubted || now.Before(a.until) { // several readers may have met one fault
		return
	}
	if now.Sub(a.until) > forgiveAfter {
		a.suspended, a.accusers = 0, nil
	}
	if slices.Contains(a.accusers, member) {
		return
	}
	a.suspended, a.accusers = suspension.Next(a.suspended), withLatest(a.accusers, member)
	a.until, a.doubted = now.Add(a.suspended), true
}

// withLatest puts a reader at the end of a list of the latest few.
func withLatest(readers []identity.Key, reader identity.Key) []identity.Key {
	readers = slices.DeleteFunc(readers, func(other identity.Key) bool { return other == reader })
	return append(slices.Delete(readers, 0, max(0, len(readers)+1-readersKept)), reader)
}

// Lenders counts the devices other than one that keep a volume, awake or not. It leaves out those that keep failing.
func (s *Source) Lenders(v block.Volume, except identity.Key) (count int) {
	s.loans.mu.Lock()
	defer s.loans.mu.Unlock()
	for _, a := range s.loans.volumes[v] {
		if a.key != except && time.Since(a.heard) < loanMemory && time.Until(a.until) < forgiveAfter {
			count++
		}
	}
	return count
}
