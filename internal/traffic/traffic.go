// Package traffic counts what a home's laptops have sent in a calendar month, and holds that against the home's cap.
//
// Each laptop counts its own bytes, and asks the others of its home for theirs. It remembers their answers, as they sleep.
package traffic

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// The count is brought up to date every countEvery. Every shareTurns times it is saved, and the others are asked.
	countEvery, shareTurns = 10 * time.Second, 30
	// maxBytes bounds what another laptop can claim, so that sums cannot overflow.
	maxBytes = 1 << 50
)

var monthMethod = rpc.Typed[struct{}, Month]{Method: rpc.Method{
	ID: 135, Name: "traffic.month", Level: level.Fourth, ReadOnly: true, MaxRequest: 16, MaxReply: 256, Patience: countEvery,
}}

var errOtherHome = errors.New("only the laptops of its own home may ask")

// Month is what one laptop, or a home, has sent over its uplink.
type Month struct {
	Name string `json:"month" cbor:"1,keyasint"` // such as "2027-01", in UTC
	// These are bytes, by what they were for.
	Contact int64 `json:"contact_bytes" cbor:"2,keyasint,omitempty"` // the mesh and the index
	Reads   int64 `json:"read_bytes" cbor:"3,keyasint,omitempty"`    // members' requests
	Copies  int64 `json:"copy_bytes" cbor:"4,keyasint,omitempty"`    // of new data, and comparisons
	Upkeep  int64 `json:"upkeep_bytes" cbor:"5,keyasint,omitempty"`  // repair, moves, spare copies and rows
	// Cap is zero if there is none. A home's is the lowest that any of its laptops has been given.
	Cap int64 `json:"cap_bytes,omitempty" cbor:"6,keyasint,omitempty"`
}

// Total is all that was sent.
func (m Month) Total() int64 { return m.Contact + m.Reads + m.Copies + m.Upkeep }

// Capped reports whether the cap has been reached.
func (m Month) Capped() bool { return m.Cap > 0 && m.Total() >= m.Cap }

// Bounded is m with its numbers in range, for one that has come from another laptop.
func (m Month) Bounded() Month {
	for _, n := range []*int64{&m.Contact, &m.Reads, &m.Copies, &m.Upkeep, &m.Cap} {
		*n = min(max(*n, 0), maxBytes)
	}
	return m
}

// with adds another laptop's bytes if they are of the same month. Its cap counts in any.
func (m Month) with(other Month) Month {
	if other.Cap > 0 && (m.Cap == 0 || other.Cap < m.Cap) {
		m.Cap = other.Cap
	}
	if other.Name == m.Name {
		m.Contact, m.Reads = m.Contact+other.Contact, m.Reads+other.Reads
		m.Copies, m.Upkeep = m.Copies+other.Copies, m.Upkeep+other.Upkeep
	}
	return m
}

// Config is what a Meter is built from.
type Config struct {
	Path     string // of the file that keeps the counts
	Endpoint rpc.Endpoint
	Roster   roster.Source
	Asleep   func(identity.Key) bool
	Sent     func(pace.Class) uint64 // since the node started
	Cap      func() int64            // by this laptop's settings
	Now      func() time.Time
}

// Meter is one laptop's count. It is safe for concurrent use.
type Meter struct {
	cfg     Config
	counted [pace.Classes]uint64 // only Run uses it

	mu      sync.Mutex
	laptops map[identity.Key]Month // this one among them
}

// Open reads the counts, and answers the home's other laptops. Without a readable file the month starts at zero.
func Open(cfg Config) *Meter {
	m := &Meter{cfg: cfg}
	if _, _ = statefile.LoadJSON(cfg.Path, &m.laptops); m.laptops == nil {
		m.laptops = map[identity.Key]Month{}
	}
	monthMethod.Handle(cfg.Endpoint, func(_ context.Context, from identity.Key, _ struct{}) (Month, error) {
		if !m.isAtHome(from) {
			return Month{}, errOtherHome
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.laptops[cfg.Endpoint.Self()], nil
	})
	return m
}

func (m *Meter) isAtHome(laptop identity.Key) bool {
	view := m.cfg.Roster.Current()
	self, _ := view.Device(m.cfg.Endpoint.Self())
	other, _ := view.Device(laptop)
	return self.IsHost() && other.Home == self.Home
}

func (m *Meter) thisMonth() string { return m.cfg.Now().UTC().Format("2006-01") }

// Home is what the home has sent this month, as far as this laptop knows.
func (m *Meter) Home() Month {
	home := Month{Name: m.thisMonth()}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, laptop := range m.laptops {
		home = home.with(laptop)
	}
	return home
}

// Capped reports whether the home has reached its cap.
func (m *Meter) Capped() bool { return m.Home().Capped() }

// Run counts until ctx ends. On a device that is no laptop it keeps no file.
func (m *Meter) Run(ctx context.Context) error {
	for turn := 0; ; turn++ {
		m.count()
		if turn%shareTurns == 1 && m.isAtHome(m.cfg.Endpoint.Self()) {
			m.askOthers(ctx)
			m.save()
		}
		if !wake.After(ctx, countEvery) {
			break
		}
	}
	if m.count(); m.isAtHome(m.cfg.Endpoint.Self()) {
		m.save()
	}
	return nil
}

func (m *Meter) count() {
	var more [pace.Classes]int64
	for class := range pace.Class(pace.Classes) {
		sent := m.cfg.Sent(class)
		more[class], m.counted[class] = int64(sent-m.counted[class]), sent
	}
	own := Month{
		Name: m.thisMonth(), Contact: more[pace.Control] + more[pace.Index], Reads: more[pace.Live],
		Copies: more[pace.Copy], Upkeep: more[pace.Repair],
	}
	limit, self := m.cfg.Cap(), m.cfg.Endpoint.Self()
	m.mu.Lock()
	defer m.mu.Unlock()
	own = own.with(m.laptops[self])
	own.Cap = limit
	m.laptops[self] = own
}

// askOthers also forgets the cap of a laptop that has left the home, and after the month its bytes.
func (m *Meter) askOthers(ctx context.Context) {
	for _, host := range m.cfg.Roster.Current().Hosts() {
		if host.Key == m.cfg.Endpoint.Self() || !m.isAtHome(host.Key) || m.cfg.Asleep(host.Key) {
			continue
		}
		if theirs, err := monthMethod.Call(ctx, m.cfg.Endpoint, rpc.Call{To: host.Key, Class: pace.Index}, struct{}{}); err == nil {
			m.mu.Lock()
			m.laptops[host.Key] = theirs.Bounded()
			m.mu.Unlock()
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for laptop, month := range m.laptops {
		if m.isAtHome(laptop) {
			continue
		}
		month.Cap = 0
		if m.laptops[laptop] = month; month.Name != m.thisMonth() {
			delete(m.laptops, laptop)
		}
	}
}

func (m *Meter) save() {
	m.mu.Lock()
	laptops := maps.Clone(m.laptops)
	m.mu.Unlock()
	data, _ := json.Marshal(laptops)            // numbers and names always encode
	_ = safefile.WriteChecked(m.cfg.Path, data) // a restart then forgets what was counted since the last time
}
