// Package rostersim simulates the life of a cooperative's roster.
package rostersim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// Life is a simulated life of a cooperative. Nobody runs `keyroute settle`.
type Life struct {
	Weeks                               int
	Homes, LaptopsPerHome               int // all founding; half of the homes drift away
	Admissions, Departures, Revocations int
}

// FiveYears is the life that a roster is meant for.
var FiveYears = Life{Weeks: 260, Homes: 220, LaptopsPerHome: 3, Admissions: 6000, Departures: 2000, Revocations: 12_000}

// run is a Life under way.
type run struct {
	*rostertest.Signer
	store   *ledger.Store
	random  *rand.Rand
	laptops [][]identity.Secret // of each home that still takes part
	members []string            // who were admitted and have not gone
	device  map[string]string   // each one's latest
	news    []statement.Statement
}

// Live adds the years to the store of a cooperative that signer founded with y.Homes members and homes. The
// first homes are the ones that stay.
func (y Life) Live(signer *rostertest.Signer, store *ledger.Store) error {
	l := &run{Signer: signer, store: store, random: rand.New(rand.NewPCG(1, 1)), device: map[string]string{}}
	for home := range y.Homes {
		keeper := fmt.Sprint("m", home)
		l.laptops = append(l.laptops, []identity.Secret{rostertest.Secret(keeper + "-host")})
		for i := 1; i < y.LaptopsPerHome; i++ {
			name := fmt.Sprint(keeper, "-host", i)
			l.laptops[home], l.news = append(l.laptops[home], rostertest.Secret(name)), append(l.news, l.Claim(keeper, name, keeper))
		}
	}
	for week := range y.Weeks {
		// share spreads a total evenly over the weeks.
		share := func(total int) (first, end int) { return total * week / y.Weeks, total * (week + 1) / y.Weeks }
		_, drifted := share(y.Homes / 2)
		l.laptops = l.laptops[:y.Homes-drifted]
		l.admit(share(y.Admissions))
		if err := l.publish(); err != nil {
			return err
		}
		if err := l.replaceDevices(share(y.Revocations)); err != nil {
			return err
		}
		l.depart(share(y.Departures))
		if err := l.settle(); err != nil {
			return fmt.Errorf("week %d: %w", week, err)
		}
	}
	return nil
}

func (l *run) publish() error {
	news := l.news
	l.news = nil
	return l.store.Add(news...)
}

// keepers picks some who still take part.
func (l *run) keepers(n int) string {
	var names []string
	for _, home := range l.random.Perm(len(l.laptops))[:n] {
		names = append(names, fmt.Sprint("m", home))
	}
	return strings.Join(names, " ")
}

func (l *run) admit(first, end int) {
	for i := first; i < end; i++ {
		name := fmt.Sprint("newcomer", i)
		l.members, l.device[name] = append(l.members, name), name+"-pc"
		l.news = append(append(l.news, l.Votes(l.Admission(name), "m0 m1 m2")...), l.Claim(name, name+"-pc", ""))
	}
}

func (l *run) replaceDevices(first, end int) error {
	for i := first; i < end; i++ {
		name, next := l.members[l.random.IntN(len(l.members))], fmt.Sprint("device", i)
		change, err := era.Begin(l.store.State(), rostertest.Phrase(name), rostertest.Key(l.device[name]))
		if err != nil {
			return err
		}
		l.news = append(l.news, l.Claim(name, next, ""), l.Revoke(name, l.device[name]), change)
		l.device[name] = next
	}
	return nil
}

// depart has three in four leave, and expels the rest.
func (l *run) depart(first, end int) {
	for i := first; i < end; i++ {
		at := l.random.IntN(len(l.members))
		name := l.members[at]
		l.members = slices.Delete(l.members, at, at+1)
		if i%4 == 0 {
			l.news = append(l.news, l.Votes(&statement.Motion{Kind: statement.Expel, Subject: rostertest.Key(name)}, l.keepers(6))...)
			continue
		}
		m := &statement.Motion{Kind: statement.Leave, Subject: rostertest.Key(name)}
		l.news = append(l.news, statement.Statement{Motion: m}, statement.NewBallot(l.Cooperative, rostertest.Phrase(name).Recovery(), rostertest.Key(name), statement.Ballot{Motion: m.ID()}))
	}
}

// settle has every laptop that still runs sign the week's proposal.
func (l *run) settle() error {
	if err := l.publish(); err != nil {
		return err
	}
	m := l.store.State().Weekly(rostertest.Key("m0"))
	id := m.ID()
	l.news = append(l.news, statement.Statement{Motion: m})
	for home, laptops := range l.laptops {
		keeper := rostertest.Key(fmt.Sprint("m", home))
		for _, laptop := range laptops {
			l.news = append(l.news, statement.NewBallot(l.Cooperative, laptop, keeper, statement.Ballot{Motion: id}))
		}
	}
	if err := l.publish(); err != nil || l.store.State().InForce(id) {
		return err
	}
	return fmt.Errorf("the laptops of %d homes could not settle", len(l.laptops))
}
