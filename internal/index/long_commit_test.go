package index_test

import (
	"fmt"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/store"
)

// A commit that goes on reading is not overdue for a minute, and updates wait behind it. The host meanwhile hears of the
// same later epoch at every check.
func TestChecksDoNotPileUpBehindALongCommit(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		s.put("a", "1")
		s.Await(time.Minute, "the write's copies", s.Converged)
		seats := s.Seats()
		slow := seats[len(seats)-1].Server.Store
		const notes = 100 // a page each, and more than a transaction keeps
		err := slow.Update(0, func(tx *store.Tx) error {
			for i := range notes {
				tx.SetNote(fmt.Sprint(i), make([]byte, 3000))
			}
			return nil
		})
		if err != nil {
			s.t.Fatal(err)
		}
		most := 0
		seats[0].Sleep()
		err = slow.Update(0, func(tx *store.Tx) error {
			for range 55 {
				for i := range notes {
					tx.Note(fmt.Sprint(i))
				}
				time.Sleep(time.Second)
			}
			most = goroutinesIn("agreeOnEpochs.func", "(*Store).submit")
			return nil
		})
		if err != nil {
			s.t.Fatal(err)
		}
		if most == 0 || most >= len(seats) {
			s.t.Errorf("%d checks waited to store the epoch, of which %d other seats knew", most, len(seats)-1)
		}
		s.Await(time.Minute, "the epoch's arrival", func() bool { return slow.Status(s.Bucket.Partition()).Config.Epoch == s.Latest().Epoch })
	})
}

// goroutinesIn counts those of the caller's bubble that are in both functions.
func goroutinesIn(outer, inner string) (n int) {
	dump := make([]byte, 64<<20)
	stacks := strings.Split(string(dump[:runtime.Stack(dump, true)]), "\n\n")
	bubble := regexp.MustCompile(`synctest bubble \d+\b`)
	for _, stack := range stacks {
		if bubble.FindString(stack) == bubble.FindString(stacks[0]) && strings.Contains(stack, outer) && strings.Contains(stack, inner) {
			n++
		}
	}
	return n
}
