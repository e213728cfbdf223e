package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/roster/statement"
)

// Every laptop's week is up, and news moves one hop in each step. In each step each of the three lets one more
// admission loose at their own laptop, so laptops at different distances from them never know the same.
func TestColludersCannotKeepTheLaptopsFromAgreeing(t *testing.T) {
	if testing.Short() {
		t.Skip("folds thousands of rosters")
	}
	const homes, steps = 24, restlessAfter + 20
	w, random := newWorld(t, homes+1, homes), rand.New(rand.NewPCG(1, 0))
	backed := w.expel(fmt.Sprint("m", homes), "m3 m4 m5 m6 m7 m8")
	states, neighbours := make([]*State, homes), make([][]int, homes)
	for i := range states {
		states[i] = w.State
		for _, j := range []int{(i + 1) % homes, random.IntN(homes)} {
			neighbours[i], neighbours[j] = append(neighbours[i], j), append(neighbours[j], i)
		}
	}
	add := func(s *State, statements []statement.Statement) *State {
		fresh, err := s.unseen(statements)
		if err != nil {
			t.Fatal(err)
		}
		return s.with(fresh)
	}
	for step := range steps {
		next := make([]*State, homes)
		for i, s := range states {
			var news []record
			for _, j := range neighbours[i] {
				news = append(news, states[j].records...)
			}
			if s = s.with(news); i < 3 {
				s = add(s, w.votes(w.admission(fmt.Sprint("fake", i, "x", step)), trio))
			} else if step >= 5 {
				s = add(s, s.Duties(secret(fmt.Sprint("m", i, "-host")), s.Week() == 0))
			}
			if next[i] = s; s.Week() > 0 {
				if t.Log("settled in step", step); !slices.Contains(s.settled.weekly.Next, backed) {
					t.Error("the settlement leaves out what six seniors have voted for")
				}
				return
			}
		}
		states = next
	}
	t.Error("the laptops never settled")
}
