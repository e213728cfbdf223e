package wire

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// Step is a call from a seat that is changing its epoch.
type Step = rpc.Typed[Order, Answer]

// The steps of a change.
var (
	// Probe asks for a report.
	Probe = Step{Method: rpc.Method{ID: 48, Name: "index.probe", ReadOnly: true, MaxRequest: maxChain, MaxReply: chainReply}}
	// CopyAhead has the receiver merge the sender's records into its own.
	CopyAhead = Step{Method: rpc.Method{ID: 49, Name: "index.copy", MaxRequest: maxChain, MaxReply: chainReply}}
	// Freeze is phase 1.
	Freeze = Step{Method: rpc.Method{ID: 50, Name: "index.freeze", MaxReply: chainReply}}
	// Install gives the receiver the sender's records, which by now include every acknowledged write.
	Install = Step{Method: rpc.Method{ID: 51, Name: "index.install", MaxReply: chainReply}}
	// Accept is phase 2.
	Accept = Step{Method: rpc.Method{ID: 52, Name: "index.accept", MaxReply: chainReply}}
)

// The other calls between hosts.
var (
	// Check compares all the partitions that two hosts share. With no claims it is a ping.
	Check = rpc.Typed[Claims, Claims]{Method: rpc.Method{ID: 53, Name: "index.check", ReadOnly: true, MaxRequest: 128 << 10}}
	// Survey finds where two copies of a partition differ.
	Survey = rpc.Typed[SurveyRequest, SurveyReply]{Method: rpc.Method{ID: 54, Name: "index.survey", ReadOnly: true}}
	// Fetch returns the items under as many of the keys, from the first, as fit in a reply.
	Fetch = rpc.Typed[FetchRequest, []record.Item]{Method: rpc.Method{ID: 55, Name: "index.fetch", ReadOnly: true}}
	// Latest lists the keys that a host has stored last.
	Latest = rpc.Typed[LatestRequest, LatestReply]{Method: rpc.Method{ID: 231, Name: "index.latest", ReadOnly: true}}
	// SurveyAny and FetchAny read whatever a host has, in any epoch. Partitions from record.Partitions
	// on are the records that it has set aside.
	SurveyAny = rpc.Typed[SurveyRequest, SurveyReply]{Method: rpc.Method{ID: 56, Name: "index.surveykept", ReadOnly: true}}
	FetchAny  = rpc.Typed[FetchRequest, []record.Item]{Method: rpc.Method{ID: 57, Name: "index.fetchkept", ReadOnly: true}}
	// Needed returns those of the uploads that a record on the host names, whether or not it has a seat.
	Needed = rpc.Typed[NeededRequest, [][16]byte]{Method: rpc.Method{ID: 59, Name: "index.needed", ReadOnly: true, MaxRequest: maxChain, MaxReply: uploadsReply}}
	// Tell brings up to MaxTold new epochs.
	Tell = rpc.Typed[[]News, struct{}]{Method: rpc.Method{ID: 70, Name: "index.tell", ReadOnly: true, MaxRequest: 128 << 10, MaxReply: briefReply}}
	// Stranded lists what a removed laptop has to hand over: its seats in stranded epochs, and the parked records that it carries.
	Stranded = rpc.Typed[struct{}, Claims]{Method: rpc.Method{ID: 69, Name: "index.stranded", ReadOnly: true}}
	// Usage returns the bytes that an owner's records take on a host.
	Usage = rpc.Typed[identity.Key, int64]{Method: rpc.Method{ID: 63, Name: "index.usage", ReadOnly: true, MaxReply: briefReply}}
)

// MaxTold is the most epochs in one Tell.
const MaxTold = 64

// Order is the request of a step.
type Order struct {
	News     News           `cbor:"1,keyasint,omitempty"`
	Boot     seat.Boot      `cbor:"2,keyasint,omitempty"`
	Ballot   seat.Ballot    `cbor:"3,keyasint,omitempty"` // to Freeze
	Proposal *seat.Proposal `cbor:"4,keyasint,omitempty"` // to Accept
	Sum      *record.Sum    `cbor:"5,keyasint,omitempty"` // to Probe, CopyAhead or Install: the proposer's
	// Signed, to Freeze or Install, asks for a signed promise. Promises, to Accept, are those of its ballot that the proposal lacks.
	// To Install, they show that a majority is frozen, so that a seat may shed what the others lack.
	Signed   bool          `cbor:"210,keyasint,omitempty"`
	Promises seat.Promises `cbor:"211,keyasint,omitempty"`
}

// Answer is the reply to a step.
type Answer struct {
	Report seat.Report         `cbor:"1,keyasint,omitempty"`
	Chain  seat.Chain          `cbor:"2,keyasint,omitempty"` // if the epoch has ended, in which case the step was not taken
	Vote   *identity.Signature `cbor:"3,keyasint,omitempty"`
}

// Claim is a host's state of one partition.
type Claim struct {
	News     News       `cbor:"1,keyasint,omitempty"`
	Sum      record.Sum `cbor:"2,keyasint,omitempty"`
	Diverged bool       `cbor:"3,keyasint,omitempty"` // so it needs a new epoch
}

// Claims describes a host. A reply has only the partitions in which the two differ.
type Claims struct {
	Boot    seat.Boot    `cbor:"1,keyasint,omitempty"`
	Leaving bool         `cbor:"2,keyasint,omitempty"`
	Claims  []Claim      `cbor:"3,keyasint,omitempty"`
	Soon    bool         `cbor:"5,keyasint,omitempty"` // it is leaving within seconds, as when its lid closes
	Earlier seat.Lineage `cbor:"6,keyasint,omitzero"`
	Ailing  bool         `cbor:"7,keyasint,omitempty"`
}

// Source is the copy that a host wants to read. The call fails unless the receiver holds a seat in the epoch.
type Source struct {
	Partition uint16    `cbor:"1,keyasint,omitempty"`
	Epoch     uint64    `cbor:"2,keyasint,omitempty"`
	Boot      seat.Boot `cbor:"3,keyasint,omitempty"` // zero for any run
	Diverged  bool      `cbor:"4,keyasint,omitempty"` // a diverged seat may answer too, as it may if its run is named
}

// SurveyRequest asks about ranges or, if there are none, about the whole partition.
type SurveyRequest struct {
	Source Source            `cbor:"1,keyasint,omitempty"`
	Sum    record.Sum        `cbor:"2,keyasint,omitempty"` // the sender's, of the partition
	Recent bool              `cbor:"3,keyasint,omitempty"` // the latest writes will do, if the sender seems to lack only those
	From   record.BucketID   `cbor:"4,keyasint,omitempty"` // where the list of buckets starts
	Ranges []record.RangeSum `cbor:"5,keyasint,omitempty"`
}

// SurveyReply has only a Sum if that is the sender's.
type SurveyReply struct {
	Sum      record.Sum        `cbor:"1,keyasint,omitempty"`
	Recent   []record.Item     `cbor:"2,keyasint,omitempty"`
	Buckets  []record.RangeSum `cbor:"3,keyasint,omitempty"`
	Next     *record.BucketID  `cbor:"4,keyasint,omitempty"` // where that list goes on
	Findings []Finding         `cbor:"5,keyasint,omitempty"` // for as many of the ranges, from the first, as fit
}

// Finding describes one range. If the sender had nothing there, it may get the items at once.
type Finding struct {
	Outline Outline       `cbor:"1,keyasint,omitempty"`
	Items   []record.Item `cbor:"2,keyasint,omitempty"`
}

// MaxLatest is the most keys in one LatestReply.
const MaxLatest = 4096

// LatestRequest asks for a page of the latest writes, newest first.
type LatestRequest struct {
	Source Source       `cbor:"1,keyasint,omitempty"`
	Below  uint64       `cbor:"2,keyasint,omitempty"` // the Next of the page before
	Most   int          `cbor:"3,keyasint,omitempty"`
	Keys   []record.Key `cbor:"4,keyasint,omitempty"` // the sender's own latest
}

// LatestReply describes one state of the partition.
type LatestReply struct {
	Sum    record.Sum     `cbor:"1,keyasint,omitempty"`
	Latest []KeyStamp     `cbor:"2,keyasint,omitempty"`
	Next   uint64         `cbor:"3,keyasint,omitempty"` // zero at the end
	Stamps []record.Stamp `cbor:"4,keyasint,omitempty"` // of the request's keys
}

// KeyStamp is a key, and the stamp that a host has under it.
type KeyStamp struct {
	_     struct{} `cbor:",toarray"`
	Key   record.Key
	Stamp record.Stamp
}

// FetchRequest asks for items.
type FetchRequest struct {
	Source Source       `cbor:"1,keyasint,omitempty"`
	Keys   []record.Key `cbor:"2,keyasint,omitempty"`
}

// Abstention is the error with which a host answers Needed if it cannot bring its copy up to date. Collectors know it
// by its text, which must not change.
const Abstention = "this host cannot store the records that would tell"

// NeededRequest asks about uploads that the seats of an epoch call garbage.
type NeededRequest struct {
	News    News       `cbor:"1,keyasint,omitempty"`
	Uploads [][16]byte `cbor:"2,keyasint,omitempty"`
}
