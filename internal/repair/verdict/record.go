package verdict

import (
	"encoding/binary"
	"slices"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	beatPurpose    = "keyroute repair beat v1"
	silencePurpose = "keyroute repair silence v1"

	// Monitors is how many hosts, in other homes, watch each host. Three must agree, so four can be
	// asleep or dead.
	Monitors = 7
	// reserves is how far down the ranking monitors are recruited when too few of those answer.
	reserves = 24
	// agreement is how many homes make a verdict.
	agreement = 3
	// monitorRankings keeps the rankings of monitors apart from those of the index's partitions.
	monitorRankings = 1 << 15
)

// beat is a host's signed, numbered sign of life. Numbers order signs of life without a clock. Beat
// zero needs no signature, and stands for a host that was never heard.
type beat struct {
	_         struct{} `cbor:",toarray"`
	Host      identity.Key
	Number    uint64
	Signature identity.Signature
}

func newBeat(secret identity.Secret, cooperative roster.Hash, number uint64) beat {
	b := beat{Host: secret.Key(), Number: number}
	b.Signature = secret.Sign(beatPurpose, b.statement(cooperative))
	return b
}

func (b beat) statement(cooperative roster.Hash) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat(cooperative[:], b.Host[:]), b.Number)
}

func (b beat) valid(view roster.View) bool {
	host, _ := view.Device(b.Host)
	return host.IsHost() && (b.Number == 0 || b.Host.Verify(beatPurpose, b.statement(view.Cooperative()), b.Signature))
}

// testimony is a monitor's signed word that it has counted the whole wait since some beat.
type testimony struct {
	_         struct{} `cbor:",toarray"`
	Monitor   identity.Key
	Signature identity.Signature
}

func (t testimony) valid(view roster.View, b beat) bool {
	return t.Monitor.Verify(silencePurpose, b.statement(view.Cooperative()), t.Signature)
}

// record is a verdict, or with no testimony the later beat that overturned one.
type record struct {
	_           struct{} `cbor:",toarray"`
	Beat        beat
	Testimonies []testimony
}

func (r record) gone() bool { return len(r.Testimonies) > 0 }

func (r record) replaces(old record) bool {
	return r.Beat.Number > old.Beat.Number || r.Beat.Number == old.Beat.Number && r.gone() && !old.gone()
}

// resigned reports whether the only testimony is the host's own.
func (r record) resigned() bool {
	return len(r.Testimonies) == 1 && r.Testimonies[0].Monitor == r.Beat.Host
}

func (r record) valid(view roster.View) bool {
	if r.resigned() {
		return r.Beat.valid(view) && r.Testimonies[0].valid(view, r.Beat)
	}
	if len(r.Testimonies) > agreement || r.gone() && len(r.Testimonies) < needed(view) || !r.Beat.valid(view) {
		return false
	}
	host, _ := view.Device(r.Beat.Host)
	homes := []roster.HomeID{{}, host.Home}
	for _, t := range r.Testimonies {
		monitor, _ := view.Device(t.Monitor)
		if slices.Contains(homes, monitor.Home) || !t.valid(view, r.Beat) {
			return false
		}
		homes = append(homes, monitor.Home)
	}
	return true
}

// needed is how many homes must testify: two where asking for three would need nearly all of them.
func needed(view roster.View) int { return min(agreement, max(2, layout.Of(view).Homes()/2)) }

// monitorsOf is the first n hosts that watch a host, in distinct homes other than its own.
func monitorsOf(view roster.View, host roster.Device, n int) (keys []identity.Key) {
	for _, d := range layout.Of(view).Partition(monitorRankings|binary.BigEndian.Uint16(host.Key[:]), n+1) {
		if d.Home != host.Home && len(keys) < n {
			keys = append(keys, d.Key)
		}
	}
	return keys
}
