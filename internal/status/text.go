package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
)

// Printable makes another member's text, such as a name, unable to drive a terminal.
func Printable(text string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}

// Table prints rows in aligned columns.
func Table(w io.Writer, rows ...[]string) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = Printable(cell)
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}

// Milliseconds prints a round trip.
func Milliseconds(d time.Duration) string { return fmt.Sprintf("%.1f ms", d.Seconds()*1000) }

// Rows is the report as a table for a terminal.
func (r Report) Rows() [][]string {
	device := fmt.Sprintf("%s (%s), with %s.", r.Self.Name, r.Self.Mesh.Address, plural(len(r.Self.Peers), "neighbour"))
	rows := [][]string{{"This device", device}}
	if r.Self.S3Endpoint != "" {
		rows = append(rows, []string{"", "It serves S3 at " + r.Self.S3Endpoint})
	}
	if d := r.Self.Disk; d != nil {
		holds := fmt.Sprintf("It holds %s of the %s that it offers.", size(d.Used), size(d.Offered))
		if d.leftOver() && r.Self.MayGoOff != nil {
			holds = "This laptop is no longer part of the cooperative, but still holds " + size(d.Used) + "."
		} else if d.leftOver() {
			holds = d.leaveRunning()
		}
		rows = append(rows, []string{"", holds})
		if d.Spare > 0 {
			rows = append(rows, []string{
				"", "Spare copies, which give way to anything else, take " + size(d.Spare) + " more.",
			})
		}
		if d.Fault != "" && !r.Needs.says(d.sickness().Text) {
			rows = append(rows, []string{"", d.sickness().Text})
		} else if d.Fault == "" && d.Unseen != "" && !r.Needs.says(d.blindness().Text) {
			rows = append(rows, []string{"", d.blindness().Text})
		}
	}
	if r.Self.Retiring {
		rows = append(rows, []string{"", "It is retiring. `keyroute retire` says when it is safe to unplug."})
	}
	rows = append(rows, r.Needs.Rows(r.Answers...)...)
	if r.Data != nil {
		rows = append(rows, sentenceRows("Is my data safe?", r.Data.Text)...)
		for _, name := range r.Data.Lost[min(len(r.Data.Lost), maxWaiting):] { // the text has the first
			rows = append(rows, []string{"", "Also lost: " + name})
		}
		for _, w := range r.Data.Waiting {
			rows = append(rows, []string{"", w.Object + " waits for " + strings.Join(w.Laptops, ", ") + "."})
		}
	}
	if len(r.Visits) > 0 {
		rows = append(rows, visitsRow(r.Visits))
	}
	for _, topic := range r.Answers {
		if topic.ID == "changes" || topic.ID == "rules" {
			rows = append(rows, sentenceRows(topic.Question, topic.Text)...)
			continue
		}
		rows = append(rows, []string{topic.Question, topic.Text})
		if asleep := r.sleepers(); topic.ID == "awake" && asleep != "" && r.Awake.LaptopsAwake > 0 {
			rows = append(rows, []string{"", "Asleep or unreachable: " + asleep + "."})
		}
	}
	return rows
}

// needsYou labels a need in a terminal.
const needsYou = "Needs you"

// Rows is the list as a table for a terminal. It points to a topic below that says the same as a need.
func (n Needs) Rows(below ...Topic) (rows [][]string) {
	for _, need := range n.List {
		same := slices.IndexFunc(below, func(t Topic) bool { return t.Text == need.Text })
		if same >= 0 {
			rows = append(rows, []string{needsYou, fmt.Sprintf("%s: see %q below.", need.Title, below[same].Question)})
			continue
		}
		rows = append(rows, []string{needsYou, need.Title + "."})
		rows = append(rows, sentenceRows("", need.Text)...)
	}
	return rows
}

// sentenceRows gives each sentence of a long answer its own row.
func sentenceRows(question, answer string) (rows [][]string) {
	for sentence := range strings.SplitAfterSeq(answer, ". ") {
		rows = append(rows, []string{question, strings.TrimSpace(sentence)})
		question = ""
	}
	return rows
}

func (r Report) sleepers() string {
	return nameEach(r.Homes, func(l Laptop) bool { return !l.Awake && !l.Gone && l.Protocol == 0 },
		func(l Laptop) string { return l.seen(r.Time) })
}

// topics are what both the terminal and the page show after the member's data.
func (r Report) topics() []Topic {
	topics := []Topic{{"awake", "Who is awake?", r.Awake.Answer}, {"repair", "Repair", r.Repair.Answer}}
	if r.Self.MayGoOff != nil {
		topics = slices.Insert(topics, 0, Topic{"off", "May it be switched off?", *r.Self.MayGoOff})
	}
	if r.Removed != nil {
		topics = append(topics, Topic{"removed", "Removed laptops", *r.Removed})
	}
	if r.Changes != nil {
		topics = slices.Insert(topics, 0, Topic{"changes", "Large changes", r.Changes.Answer})
	}
	if r.Data != nil && r.Data.counted {
		topics = append(topics, Topic{"room", "Quota", r.Data.room()})
	}
	if r.Data != nil && r.Data.counted && r.Store.Quota > r.Store.Share {
		topics = append(topics, Topic{"share", "An equal share", Answer{Good, r.Store.promise()}})
	}
	if r.Store.Known {
		topics = append(topics, Topic{"store", "The cooperative", r.Store.Answer})
	}
	if r.Rules != nil {
		topics = append(topics, Topic{"rules", "Lifecycle rules", *r.Rules})
	}
	if r.Rescue != nil {
		topics = append(topics, Topic{"rescue", "Rescue", *r.Rescue})
	}
	if r.Space != nil {
		topics = append(topics, Topic{"space", "Space", *r.Space})
	}
	if r.Night != nil {
		topics = append(topics, Topic{"night", "At night", r.Night.Answer})
	}
	if r.Sent != nil {
		topics = append(topics, Topic{"sent", "Sent this month", r.Sent.Answer})
	}
	if versions := r.Versions(); versions.Level != Good {
		topics = append(topics, Topic{"versions", "Versions", versions})
	}
	return r.Self.withMembership(topics)
}

// PeerRows is the device's neighbours as a table.
func (s Self) PeerRows() [][]string {
	rows := [][]string{{"NAME", "ADDRESS", "ENDPOINT", "PATH", "ROUND TRIP"}}
	for _, p := range s.Peers {
		rows = append(rows, []string{
			cmp.Or(p.Name, "(not admitted)"), p.Key.Address().String(), p.Endpoint, p.Path, Milliseconds(p.RTT),
		})
	}
	return rows
}
