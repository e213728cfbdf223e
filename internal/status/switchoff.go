package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/traffic"
	"keyroute.example/keyroute/mesh/identity"
)

// Relief is what a removed laptop still waits for, as in repair.Relief.
type Relief struct {
	Volumes int  `cbor:"1,keyasint,omitempty"`
	Unheard bool `cbor:"2,keyasint,omitempty"`
	Index   bool `cbor:"3,keyasint,omitempty"`
}

// isBlind reports whether a laptop may have blocks that it cannot show.
func (w Work) isBlind() bool { return w.DiskFault != "" || w.Unseen != "" }

// relieved is good once a removed laptop need not keep running.
func (w Work) relieved() finding {
	r := cmp.Or(w.Relief, &Relief{Unheard: true})
	return allGood(
		unknownIf(w.isBlind(), "it cannot show all that it holds, and `keyroute doctor` there says why"),
		unknownIf(r.Unheard, "too few laptops have looked at it so far"),
		badIf(r.Volumes > 0, "some of its blocks are not yet confirmed in three other homes"),
		badIf(r.Index, "the lists of some buckets' objects may still need it"),
	)
}

// mayRest is good if an admitted laptop may be off for a while.
func (w Work) mayRest(retiring bool) finding {
	return allGood(
		badIf(retiring, "Not for good until `keyroute retire` says so."),
		unknownIf(w.isBlind(), "Unknown, as it cannot show all that it holds."),
		badIf(w.ThirdCopies > 0 || w.Short > 0, "Better not yet: it has blocks that are not yet confirmed in three homes."),
		// Until then Short leaves out the blocks that have lost a copy.
		unknownIf(w.Checking, "Unknown, as it is still checking which of its blocks lack a copy."),
	)
}

// mayGoOff answers for the laptop that makes the report. Below level 4 nobody tells a removed one.
func mayGoOff(state *ledger.State, self identity.Key, w Work) *Answer {
	device, admitted := state.Device(self)
	if !admitted {
		if state.Level() < level.Fourth {
			return nil
		}
		if f := w.relieved(); f.outcome != good {
			return &Answer{Notice, "Not yet: " + f.why + "."}
		}
		return &Answer{Good, "Yes, for good. Three other homes have all that it holds."}
	}
	if f := w.mayRest(device.Retiring); f.outcome != good {
		return &Answer{Notice, f.why}
	}
	return &Answer{Good, "Yes, for a while. Before a holiday of over two weeks, run `keyroute host --away DAYS`. " +
		"To stop for good, run `keyroute retire`."}
}

// removedMayGoOff answers for each removed laptop that still runs.
func removedMayGoOff(state *ledger.State, removed map[identity.Key]reply) *Answer {
	if len(removed) == 0 || state.Level() < level.Fourth {
		return nil
	}
	answer, sentences := &Answer{Level: Good}, []string{}
	for key, r := range removed {
		laptop, _ := state.Enrolled(key)
		sentence := laptop.Name + " may be switched off."
		if f := r.Work.relieved(); f.outcome != good {
			answer.Level, sentence = Notice, "Leave "+laptop.Name+" running: "+f.why+"."
		}
		sentences = append(sentences, sentence)
	}
	slices.Sort(sentences)
	answer.Text = strings.Join(sentences, " ")
	return answer
}

// Sent is what the home of the device's member has sent this month.
type Sent struct {
	Answer
	traffic.Month
}

// homeSent takes the word of the member's laptop that knows of the most. It is nil if none has answered.
func homeSent(state *ledger.State, self identity.Key, heard map[identity.Key]reply) *Sent {
	member, _ := state.Owner(self)
	var most *traffic.Month
	for key, r := range heard {
		laptop, _ := state.Device(key)
		if month := r.Work.Month; laptop.Member == member && month != nil && (most == nil || month.Bounded().Total() > most.Total()) {
			most = new(month.Bounded())
		}
	}
	if most == nil {
		return nil
	}
	sent := &Sent{Month: *most, Answer: Answer{Good, fmt.Sprintf(
		"Your home has sent %s: %s for members' requests, %s to copy new data, %s for repair and spare copies, and %s to stay in touch.",
		size(most.Total()), size(most.Reads), size(most.Copies), size(most.Upkeep), size(most.Contact))}}
	if most.Capped() {
		sent.Level = Notice
		sent.Text += " It has reached its cap of " + size(most.Cap) + ", so it now copies only what no other home can send."
	} else if most.Cap > 0 {
		sent.Text += " Its cap is " + size(most.Cap) + "."
	}
	return sent
}

// noteAbsences marks the silent laptops whose keepers have said when they will be back.
func noteAbsences(homes []Home, state *ledger.State, now time.Time) {
	for _, home := range homes {
		for i, laptop := range home.Laptops {
			if laptop.Awake {
				continue
			}
			if until := state.AwayUntil(laptop.Key); until.After(now) {
				home.Laptops[i].AwayUntil = until
			}
		}
	}
}
