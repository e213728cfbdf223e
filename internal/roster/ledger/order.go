package ledger

// A keeper or their deputy can retire a laptop from afar. To retire loses nothing, but a deputy of most homes could push
// every block onto the rest. So a deputy's orders count only while all the laptops that they retire, and that are not
// yet revoked, are in one home.

import (
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

type orderRecord struct {
	header
	by *agent // the keeper or their deputy, and that member's recovery key
	statement.Order
}

// outranks lets an order to stay win a tie. Records come in the order of their IDs, which decides the rest.
func (r *orderRecord) outranks(other *orderRecord) bool {
	return other == nil || r.Serial > other.Serial || r.Serial == other.Serial && other.Retire && !r.Retire
}

// orders is what a state knows of them.
type orders struct {
	// latest is by member and laptop. A keeper's is kept beside their deputy's, as it counts again when that office ends.
	latest  map[agent]*orderRecord
	leading map[identity.Key]*orderRecord    // by laptop
	homes   map[identity.Key][]roster.HomeID // in which each deputy retires laptops
}

// applyOrders comes after the laptops' own terms. Laptops of 0.6 know no orders, so there are none below level 4.
func (s *State) applyOrders() {
	s.orders = orders{map[agent]*orderRecord{}, map[identity.Key]*orderRecord{}, map[identity.Key][]roster.HomeID{}}
	for _, r := range s.records {
		r, ok := r.(*orderRecord)
		if !ok || s.Level() < level.Fourth || !s.now.speaksFor(*r.by) {
			continue
		}
		if office, may := s.officeOf(r.by.member, r.Laptop); !may || office != r.Office {
			continue
		}
		if signer := (agent{r.by.member, r.Laptop}); r.outranks(s.orders.latest[signer]) {
			s.orders.latest[signer] = r
		}
		if r.outranks(s.orders.leading[r.Laptop]) {
			s.orders.leading[r.Laptop] = r
		}
	}
	var standing []*orderRecord
	for laptop, r := range s.orders.leading {
		d, deputy := s.laptops[laptop], r.by.member
		if d.Retiring || !s.HasOrderToRetire(laptop) {
			continue
		}
		standing = append(standing, r)
		if r.Office != 0 && !slices.Contains(s.orders.homes[deputy], d.Home) {
			s.orders.homes[deputy] = append(s.orders.homes[deputy], d.Home)
		}
	}
	for _, r := range standing {
		if d := s.laptops[r.Laptop]; r.Office == 0 || len(s.orders.homes[r.by.member]) == 1 {
			d.Retiring, d.RetiredBy = true, r.by.member
		}
	}
}

// officeOf says whether a member may give orders about a laptop, and with which statement.Order.Office.
func (s *State) officeOf(member, laptop identity.Key) (office uint8, may bool) {
	switch d := s.laptops[laptop]; {
	case d == nil || d.Revoked || member.IsZero():
		return 0, false
	case d.Member == member:
		return 0, true
	case s.DeputyOf(d.Member) == member:
		office = s.deputies.named[d.Member].Serial
		return office, office != 0
	}
	return 0, false
}

// NextOrder is what a member must sign to retire a laptop, or to call that off. It refuses one that would not count, or
// that would void a deputy's others.
func (s *State) NextOrder(member identity.Key, laptop Enrolled, retire bool) (statement.Order, error) {
	office, may := s.officeOf(member, laptop.Key)
	order := statement.Order{
		Laptop: laptop.Key, Serial: 1, Retire: retire, Terms: uint8(statement.TermsNumber(laptop.Sequence)), Office: office,
	}
	if last := s.orders.leading[laptop.Key]; last != nil {
		order.Serial = last.Serial + 1
	}
	elsewhere := func(home roster.HomeID) bool { return home != laptop.Home }
	switch {
	case !may:
		return order, errors.New("only its keeper and their deputy can retire a laptop")
	case order.Serial > statement.MaxOrders:
		return order, fmt.Errorf("a laptop takes only %d orders from afar: use `keyroute retire` or "+
			"`keyroute host --no-retire` on it", statement.MaxOrders)
	case retire && office != 0 && slices.ContainsFunc(s.orders.homes[member], elsewhere):
		return order, errors.New("a deputy retires laptops in one home at a time: first revoke the one that you are " +
			"retiring, once it is safe to unplug, or call that off")
	}
	return order, nil
}

// HasOrderToRetire is also true of an order that does not count, as its deputy retires laptops in another home too.
func (s *State) HasOrderToRetire(laptop identity.Key) bool {
	r := s.orders.leading[laptop]
	return r != nil && r.Retire && uint64(r.Terms) == statement.TermsNumber(s.laptops[laptop].Sequence)
}
