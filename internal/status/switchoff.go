package status

import (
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

// waitsFor says why a removed laptop must keep running. It is empty if it need not.
func (w Work) waitsFor() string {
	switch r := w.Relief; {
	case w.DiskFault != "" || w.Unseen != "":
		return "it cannot show all that it holds, and `keyroute doctor` there says why"
	case r == nil || r.Unheard:
		return "too few laptops have looked at it so far"
	case r.Volumes > 0:
		return "some of its blocks are not yet confirmed in three other homes"
	case r.Index:
		return "the lists of some buckets' objects may still need it"
	}
	return ""
}

// mayGoOff answers for the laptop that makes the report. Below level 4 nobody tells a removed one.
func mayGoOff(state *ledger.State, self identity.Key, w Work) *Answer {
	device, admitted := state.Device(self)
	switch {
	case !admitted && state.Level() < level.Fourth:
		return nil
	case !admitted && w.waitsFor() != "":
		return &Answer{Notice, "Not yet: " + w.waitsFor() + "."}
	case !admitted:
		return &Answer{Good, "Yes, for good. Three other homes have all that it holds."}
	case device.Retiring:
		return &Answer{Notice, "Not for good until `keyroute retire` says so."}
	case w.DiskFault != "" || w.Unseen != "":
		return &Answer{Notice, "Unknown, as it cannot show all that it holds."}
	case w.ThirdCopies > 0 || w.Short > 0:
		return &Answer{Notice, "Better not yet: it has blocks that are not yet confirmed in three homes."}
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
		if why := r.Work.waitsFor(); why != "" {
			answer.Level, sentence = Notice, "Leave "+laptop.Name+" running: "+why+"."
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
