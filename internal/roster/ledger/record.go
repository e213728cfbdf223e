package ledger

import (
	"iter"
	"slices"
	"sort"
	"sync"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/logfile"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// record is what the fold needs of a statement whose signatures have been checked.
type record interface{ head() *header }

type header struct {
	id    roster.Hash
	place logfile.Place
}

func (h *header) head() *header { return h }

// agent is a key that acts for a member.
type agent struct{ member, key identity.Key }

type motionRecord struct {
	header
	statement.Motion
}

type ballotRecord struct {
	header
	by       *agent
	motion   *roster.Hash
	sequence uint16
	known    uint16 // see statement.Ballot.Revocations
	stance   statement.Stance
	seen     bool
}

func (b *ballotRecord) member() identity.Key { return b.by.member }
func (b *ballotRecord) signer() identity.Key { return b.by.key }

// follows reports whether b replaces another ballot of its member on its motion, which may be nil.
func (b *ballotRecord) follows(other *ballotRecord) bool {
	return other == nil || b.sequence > other.sequence || b.sequence == other.sequence && b.stance > other.stance
}

func (b *ballotRecord) replacesAny() bool     { return b.follows(&ballotRecord{}) }
func (b *ballotRecord) knownRevocations() int { return int(b.known) }

// fromVote reports whether the member's own key signed, as it does only in a Vote.
func (b *ballotRecord) fromVote() bool { return b.signer() == b.member() }

// claimRecord also stands for a device in the charter, and then has no ID.
type claimRecord struct {
	header
	device identity.Key
	by     *agent
	name   string
	host   *hosting // nil for a member's own device
}

type hosting struct {
	home     roster.HomeID
	capacity int64
}

func (c *claimRecord) member() identity.Key { return c.by.member }
func (c *claimRecord) founding() bool       { return c.id == roster.Hash{} }

type revokeRecord struct {
	header
	device identity.Key
	by     *agent
}

type termsRecord struct {
	header
	statement.Terms
}

type drainedRecord struct {
	header
	laptop   identity.Key
	sequence uint64
}

type eraRecord struct {
	header
	by              *agent
	key             identity.Key
	number, revoked int32
}

// intake makes records that share the keys which they repeat.
type intake struct {
	agents  map[agent]*agent
	motions map[roster.Hash]*roster.Hash
}

func newIntake() intake { return intake{map[agent]*agent{}, map[roster.Hash]*roster.Hash{}} }

func share[T comparable](known map[T]*T, value T) *T {
	if known[value] == nil {
		known[value] = new(value)
	}
	return known[value]
}

// appendUnsaved adds the record of a statement that no file has yet.
func (in intake) appendUnsaved(records []record, id roster.Hash, s statement.Statement) []record {
	r := in.newRecord(id, s)
	if r == nil {
		return records
	}
	r.head().place.Hold(s)
	return append(records, r)
}

// newRecord returns nil for a kind of statement that this version does not know.
func (in intake) newRecord(id roster.Hash, s statement.Statement) (r record) {
	switch {
	case s.Motion != nil:
		r = &motionRecord{Motion: *s.Motion}
	case s.Vote != nil:
		r = &ballotRecord{
			by: share(in.agents, agent{s.Vote.Member, s.Vote.Member}), motion: share(in.motions, s.Vote.Motion),
		}
	case s.Claim != nil:
		o := s.Claim.Offer
		r = in.newClaimRecord(o.Device, agent{o.Member, s.Claim.Recovery}, o.Name, hosting{s.Claim.Home, o.Capacity})
	case s.Revoke != nil:
		r = &revokeRecord{device: s.Revoke.Device, by: share(in.agents, agent{s.Revoke.Member, s.Revoke.Recovery})}
	case s.Terms != nil:
		r = &termsRecord{Terms: *s.Terms}
	case s.Signed != nil:
		a, _ := s.Signed.Act() // it was checked on arrival
		by := share(in.agents, agent{a.Member, a.Signer})
		if b := a.Ballot; b != nil && a.Signer != a.Member {
			r = &ballotRecord{
				by: by, motion: share(in.motions, b.Motion), sequence: b.Sequence, stance: b.Stance, seen: b.Seen,
				known: b.Revocations,
			}
		} else if e := a.Era; e != nil {
			r = &eraRecord{by: by, key: e.Key, number: int32(e.Number), revoked: int32(e.Revoked)}
		} else if a.Announcement != nil {
			r = &announcementRecord{laptop: a.Signer, Announcement: *a.Announcement}
		} else if a.Endorsement != nil {
			r = &endorsementRecord{by: by, Endorsement: *a.Endorsement}
		} else if len(a.Panel) > 0 {
			r = &panelRecord{by: by, laptops: a.Panel}
		} else if a.Countersigns != nil {
			r = &countersignatureRecord{laptop: a.Signer, Countersignature: *a.Countersigns}
		} else if !a.Adopts.IsZero() {
			r = &adoptionRecord{by: by, laptop: a.Adopts}
		} else if a.Deputy != nil {
			r = &deputyRecord{by: by, Deputy: *a.Deputy}
		} else if a.Order != nil {
			r = &orderRecord{by: by, Order: *a.Order}
		} else if a.GroupEra != nil {
			r = newGroupEraRecord(by, a.GroupEra)
		} else if a.LockYears != 0 {
			r = &lockYearsRecord{by: by, years: a.LockYears}
		} else if a.Drained != 0 {
			r = &drainedRecord{laptop: a.Signer, sequence: a.Drained}
		} else if len(a.Rescues) > 0 {
			r = &rescuesRecord{laptop: a.Signer, numbers: a.Rescues}
		} else {
			r = newSuccessionRecord(by, a)
		}
	}
	if r != nil {
		r.head().id = id
	}
	return r
}

func (in intake) newClaimRecord(device identity.Key, by agent, name string, h hosting) *claimRecord {
	c := &claimRecord{device: device, by: share(in.agents, by), name: name}
	if h.home != (roster.HomeID{}) {
		c.host = &hosting{h.home, h.capacity}
	}
	return c
}

// papers is a charter's devices and a set of records, arranged for looking things up. Within each list, records
// are in the order of their IDs.
type papers struct {
	motions       []*motionRecord
	children      map[roster.Hash][]roster.Hash // proposed settlements, by parent
	ballots       map[roster.Hash][]*ballotRecord
	claims        []*claimRecord  // by device
	revokes       []*revokeRecord // by device
	terms         []*termsRecord
	drained       []*drainedRecord
	announcements []*announcementRecord
	rescues       []*rescuesRecord
	eras          []*eraRecord // by member
	groupEras     []*groupEraRecord
	shutOutCounts func() map[agent]int // see countShutOut

	panels            map[roster.Hash][]*panelRecord // by the panel's ID
	countersignatures []*countersignatureRecord      // by pass
	adoptions         []*adoptionRecord              // by laptop
}

func arrange(founding []*claimRecord, records []record) *papers {
	p := &papers{
		children: map[roster.Hash][]roster.Hash{}, ballots: map[roster.Hash][]*ballotRecord{},
		claims: slices.Clone(founding), panels: map[roster.Hash][]*panelRecord{},
	}
	for _, r := range records {
		switch r := r.(type) {
		case *motionRecord:
			p.motions = append(p.motions, r)
			if r.Kind == statement.Settle {
				p.children[r.Parent] = append(p.children[r.Parent], r.id)
			}
		case *ballotRecord:
			p.ballots[*r.motion] = append(p.ballots[*r.motion], r)
		case *claimRecord:
			p.claims = append(p.claims, r)
		case *revokeRecord:
			p.revokes = append(p.revokes, r)
		case *announcementRecord:
			p.announcements = append(p.announcements, r)
		case *termsRecord:
			p.terms = append(p.terms, r)
		case *drainedRecord:
			p.drained = append(p.drained, r)
		case *rescuesRecord:
			p.rescues = append(p.rescues, r)
		case *eraRecord:
			p.eras = append(p.eras, r)
		case *groupEraRecord:
			p.groupEras = append(p.groupEras, r)
		case *panelRecord:
			id := r.laptops.ID()
			p.panels[id] = append(p.panels[id], r)
		case *countersignatureRecord:
			p.countersignatures = append(p.countersignatures, r)
		case *adoptionRecord:
			p.adoptions = append(p.adoptions, r)
		}
	}
	sortBy(p.claims, claimDevice)
	sortBy(p.revokes, revokeDevice)
	sortBy(p.eras, eraMember)
	sortBy(p.countersignatures, countersignedPass)
	sortBy(p.adoptions, adoptedLaptop)
	p.shutOutCounts = sync.OnceValue(p.countShutOut)
	return p
}

// motion is nil for an ID that is not a motion's.
func (p *papers) motion(id roster.Hash) *statement.Motion {
	if i, found := slices.BinarySearchFunc(p.motions, id,
		func(m *motionRecord, id roster.Hash) int { return m.id.Compare(id) }); found {
		return &p.motions[i].Motion
	}
	return nil
}

func (p *papers) allMotions() iter.Seq2[roster.Hash, *statement.Motion] {
	return func(yield func(roster.Hash, *statement.Motion) bool) {
		for _, m := range p.motions {
			if !yield(m.id, &m.Motion) {
				return
			}
		}
	}
}

func claimDevice(c *claimRecord) identity.Key   { return c.device }
func revokeDevice(r *revokeRecord) identity.Key { return r.device }
func eraMember(e *eraRecord) identity.Key       { return e.by.member }

func (p *papers) claimsOf(device identity.Key) []*claimRecord {
	return withKey(p.claims, claimDevice, device)
}

func sortBy[R record](records []R, keyOf func(R) identity.Key) {
	slices.SortFunc(records, func(a, b R) int {
		if order := keyOf(a).Compare(keyOf(b)); order != 0 {
			return order
		}
		return a.head().id.Compare(b.head().id)
	})
}

// withKey is the part of a sorted list that has a key.
func withKey[T any](sorted []T, keyOf func(T) identity.Key, key identity.Key) []T {
	start := sort.Search(len(sorted), func(i int) bool { return keyOf(sorted[i]).Compare(key) >= 0 })
	end := start
	for end < len(sorted) && keyOf(sorted[end]) == key {
		end++
	}
	return sorted[start:end]
}
