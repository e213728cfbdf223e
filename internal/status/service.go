package status

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/backup"
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/stuck"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/lifecycle/sweep"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/object/usage"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/traffic"
	"keyroute.example/keyroute/internal/upgrade"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// maxRefs bounds the blocks in one question, and so the disk seeks that one call can cause.
	maxRefs = 256
	// maxTags bounds each list of hosts in an answer.
	maxTags = 256
	// While most laptops are off, a report gives the list of buckets listWait, and ends within reportWait if that is silent.
	listWait, reportWait = 7 * time.Second, 8 * time.Second
)

var (
	vitalsMethod = rpc.Typed[struct{}, vitals]{Method: rpc.Method{ID: 144, Name: "status.vitals", Access: rpc.Members, ReadOnly: true, AnyProgram: true, MaxRequest: 16}}
	holdsMethod  = rpc.Typed[[]block.Ref, []Copy]{Method: rpc.Method{ID: 145, Name: "status.holds", Access: rpc.Members}}

	errNotHost  = errors.New("not a host")
	errListWait = errors.New("too few laptops answer")
)

// vitals is what a host says of itself.
type vitals struct {
	Clock int64    `cbor:"1,keyasint"` // Unix milliseconds
	Work  Work     `cbor:"2,keyasint"`
	Links []uint32 `cbor:"3,keyasint"` // tags
}

// Work is what a host holds and has left to do.
type Work struct {
	Used         int64    `cbor:"1,keyasint,omitempty"`
	ThirdCopies  int64    `cbor:"2,keyasint,omitempty"`
	RepairBlocks int64    `cbor:"3,keyasint,omitempty"`
	RepairBytes  int64    `cbor:"4,keyasint,omitempty"`
	RepairRate   int64    `cbor:"5,keyasint,omitempty"`  // bytes a second, lately
	MovingBytes  int64    `cbor:"6,keyasint,omitempty"`  // held until their new holders have them
	Damaged      int64    `cbor:"7,keyasint,omitempty"`  // blocks
	Gone         []uint32 `cbor:"8,keyasint,omitempty"`  // tags of the hosts that it judges lost
	Liars        []uint32 `cbor:"9,keyasint,omitempty"`  // and of those that failed its challenges
	Stranded     int64    `cbor:"50,keyasint,omitempty"` // partitions of the index that rest on removed laptops
	Hopeless     int64    `cbor:"51,keyasint,omitempty"` // and that have no quorum without laptops that are lost
	Awaited      []uint32 `cbor:"52,keyasint,omitempty"` // tags of the silent hosts without which partitions cannot go on
	Ailing       []uint32 `cbor:"53,keyasint,omitempty"` // and of those whose disks must first take writes
	Uncarried    int64    `cbor:"54,keyasint,omitempty"` // parked partitions whose records nobody has brought
	Uncompared   bool     `cbor:"61,keyasint,omitempty"` // since its upgrade it has not ruled out that a rescue gave it up
	Reseating    int64    `cbor:"59,keyasint,omitempty"` // partitions in which an awake laptop has yet to serve again
	Spare        int64    `cbor:"30,keyasint,omitempty"` // bytes of spare copies, beside Used
	// 40 is retired.
	RanADay     bool     `cbor:"41,keyasint,omitempty"` // so it would know
	Full        bool     `cbor:"16,keyasint,omitempty"` // it takes no new blocks, to keep room for repair or third copies
	Uncollected bool     `cbor:"17,keyasint,omitempty"` // it has long been unable to learn which of its blocks to erase
	DiskFault   string   `cbor:"20,keyasint,omitempty"`
	NoRoom      bool     `cbor:"22,keyasint,omitempty"` // DiskFault is only a lack of room for the index
	Unseen      string   `cbor:"23,keyasint,omitempty"` // why it may have blocks that it cannot show, although its disk works
	Resigned    []uint32 `cbor:"21,keyasint,omitempty"` // tags of those in Gone that signed that their own disks do not work

	Overslept    bool   `cbor:"100,keyasint,omitempty"` // it is set to stay awake, and lately has not
	Worn         bool   `cbor:"210,keyasint,omitempty"` // a disk expects to fail
	HandedOff    bool   `cbor:"211,keyasint,omitempty"` // it was ordered to retire, and is safe to unplug
	NeedsConsent bool   `cbor:"146,keyasint,omitempty"` // to the chosen release
	Growth       *int64 `cbor:"101,keyasint,omitempty"` // of Used in a day, if it knows
	RealDisk     int64  `cbor:"102,keyasint,omitempty"` // the most that its disk can hold, whatever it offers

	// ReserveTaker is the member, if any, whose blocks have taken much of the room that it keeps for repair.
	ReserveTaker identity.Key `cbor:"70,keyasint,omitzero"`

	// These are as in repair.Shortfall.
	Short       int64       `cbor:"10,keyasint,omitempty"`
	Checking    bool        `cbor:"11,keyasint,omitempty"`
	Placement   roster.Hash `cbor:"12,keyasint"`
	Unasked     []uint32    `cbor:"13,keyasint,omitempty"` // tags
	AskedInPart []uint32    `cbor:"18,keyasint,omitempty"` // tags
	OnRemoved   int64       `cbor:"15,keyasint,omitempty"`
	Waiting     int64       `cbor:"133,keyasint,omitempty"`
	// Relief is nil unless it has been removed. Month is its whole home's.
	Relief *Relief        `cbor:"134,keyasint,omitempty"`
	Month  *traffic.Month `cbor:"135,keyasint,omitempty"`
	// Volumes is those of which a removed laptop has blocks. Others do not say.
	Volumes []block.Volume `cbor:"14,keyasint,omitempty"`
}

// tag shortens a key. A collision draws a wrong line.
func tag(key identity.Key) uint32 { return binary.BigEndian.Uint32(key[:]) }

// Tags shortens a list of hosts.
func Tags(keys []identity.Key) (tags []uint32) {
	for _, key := range keys[:min(len(keys), maxTags)] {
		tags = append(tags, tag(key))
	}
	return tags
}

// Host is the part of a host that reports on itself.
type Host interface {
	Work() Work
	Holds(block.Ref) Copy
}

// Copy is what a host has of a block.
type Copy uint8

const (
	NoCopy      Copy = iota
	CountedCopy      // one of the three
	SpareCopy        // it can be read, but counts towards no promise
	UnseenCopy       // its disk does not work or is not all in sight, so it cannot tell
)

// Mesh is the part of the mesh that a report describes.
type Mesh interface {
	Ping(context.Context, identity.Key) (mesh.Pong, error)
	Stats() mesh.Stats
	WaysBack() map[mesh.WayBack]mesh.LastingState
	Links() []mesh.Link
}

// Config is what a Service is built from.
type Config struct {
	Name       string
	S3Endpoint string
	Endpoint   rpc.Endpoint
	Mesh       Mesh
	Roster     func() *ledger.State
	Host       func() Host  // returns nil while the device is not one
	Objects    object.Store // nil unless the device serves S3
	Now        func() time.Time
	Survey     func(ctx context.Context, silent []identity.Key) (stuck.Overview, error) // nil leaves rescue out of the reports
	Situation  func(context.Context, stuck.Overview) (rescue.Situation, error)          // nil unless the device serves S3
	// SharedWithAll lists the buckets that are shared with everyone. It may be nil.
	SharedWithAll func(context.Context) []object.Bucket
	// MassChanges is undo.Watch for Objects, and KeyName gives the name of one of the device's S3 keys. Both may be nil.
	MassChanges func(context.Context) ([]undo.MassChange, error)
	KeyName     func(id string) string
	// IgnoredRules lists the buckets whose lifecycle rules this device does not carry out. It may be nil.
	IgnoredRules func(context.Context) ([]sweep.Ignored, error)
	// Unconfirmed lists the member's shared buckets that wait for `keyroute device rekey`. It may be nil.
	Unconfirmed func(context.Context) ([]bucket.Sharing, error)
	// Measure is usage.Measure for Objects. It may be nil.
	Measure func(context.Context, usage.Effort) (usage.Member, error)
	// MissingAfter is the silence from which a laptop's keeper is told.
	MissingAfter time.Duration
	// Backups says how the device's scheduled backups stand. It may be nil.
	Backups func() backup.State
	// StoppedBackups lists the member's other devices whose backups are overdue. It may be nil.
	StoppedBackups func(context.Context) ([]backup.Stopped, error)
	// GlanceAtBackups brings that up to date with the bucket. It may be nil.
	GlanceAtBackups func(context.Context)
	// CheckOriginal fails while a member's device waits for word on the copy that it has started from. It may be nil.
	CheckOriginal func() error
	// WantsWord is as in rescue.Service. It may be nil.
	WantsWord func() bool
	// WaitingFiles lists those that a restore may have put back. It may be nil.
	WaitingFiles func() []config.Waiting
	// Offers lists the buckets that wait to be accepted. It is nil on a laptop, as are the next two.
	Offers func(context.Context) []bucket.Offer
	// AskForOffers looks for new ones, unless that has been done within some time.
	AskForOffers func(ctx context.Context, within time.Duration)
	// PaperIsDue reports whether the member should check that they still have their phrase.
	PaperIsDue func() bool
	// Owner is the member or the group whose buckets those are. It is zero on a laptop.
	Owner identity.Key
	// Group gives the status of a group that the member manages. It also fails, with or without one, if the device lacks its keys.
	Group func(identity.Key) (*Service, error)
	// Upgrade says how the device stands with the chosen release. It may be nil.
	Upgrade func() upgrade.Standing
	// Admission says how a newcomer's stands. needed is zero until a neighbour has said. It is nil on a laptop.
	Admission func() (votes, needed int)
	// Lacks reports whether the index lacks a version that this device has written or read. It may be nil.
	Lacks   func(context.Context) bool
	Trouble func() (text string, shutOut bool) // what is wrong with this device's membership, if anything; may be nil
}

// Service answers other devices' questions about this one, and makes this one's reports.
type Service struct {
	cfg      Config
	turn     chan struct{} // held while a report is made
	sleepers sleepers
	found    looks
	scrapes  scrapes
	// confirmedEra, in a group's status, is the latest of its eras in which no bucket has waited for a manager.
	confirmedEra atomic.Int64
}

// New registers the service's handlers.
func New(cfg Config) *Service {
	vitalsMethod.Handle(cfg.Endpoint, func(context.Context, identity.Key, struct{}) (vitals, error) {
		v := vitals{Clock: cfg.Now().UnixMilli()}
		if host := cfg.Host(); host != nil {
			v.Work = host.Work()
		}
		for _, link := range cfg.Mesh.Links() {
			if device, _ := cfg.Roster().Device(link.Key); device.IsHost() && len(v.Links) < maxTags {
				v.Links = append(v.Links, tag(link.Key))
			}
		}
		return v, nil
	})
	var looking sync.Mutex // so that these questions never take more than one place in the disk's queue
	holdsMethod.Handle(cfg.Endpoint, func(ctx context.Context, _ identity.Key, refs []block.Ref) ([]Copy, error) {
		host := cfg.Host()
		if host == nil {
			return nil, errNotHost
		} else if len(refs) > maxRefs {
			return nil, rpc.ErrTooLarge
		}
		looking.Lock()
		defer looking.Unlock()
		held := make([]Copy, len(refs))
		for i := 0; i < len(refs) && ctx.Err() == nil; i++ {
			held[i] = host.Holds(refs[i])
		}
		return held, ctx.Err()
	})
	s := &Service{cfg: cfg, turn: make(chan struct{}, 1), sleepers: sleepers{since: map[uint32]time.Time{}}}
	releaseMethod.Handle(cfg.Endpoint, nameRelease)
	seenMethod.Handle(cfg.Endpoint, s.silences)
	return s
}

// Depth is how hard a report looks at the member's data.
type Depth string

// The depths.
const (
	laptopsOnly Depth = "laptops" // and not even whether the member's buckets can be listed
	NoData      Depth = "none"
	Sample      Depth = "sample"
	Everything  Depth = "all"
)

// Report asks every host how it is. Reports are made one at a time.
func (s *Service) Report(ctx context.Context, depth Depth) (Report, error) {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return Report{}, ctx.Err()
	}
	state := s.cfg.Roster()
	r := Report{Format: reportFormat, Time: s.cfg.Now(), Self: s.Self()}
	began := time.Now()
	usesBuckets := depth != laptopsOnly && s.cfg.Objects != nil && r.Self.Admitted
	listed := s.probeBuckets(ctx, usesBuckets && depth != Everything)
	asked := make(chan map[identity.Key]reply, 1)
	go func() { asked <- s.askRemoved(ctx, state) }()
	heard, refused := s.survey(ctx, state.Hosts())
	removed := <-asked
	r.Homes = listHomes(state, heard, r.Self.Mesh.Trees)
	noteProtocols(r.Homes, s.OtherProtocols(ctx, state.Hosts()))
	r.noteLevels(state)
	r.RemovedOnOtherProtocols = s.removedOnOtherProtocols(state, func(key identity.Key) string {
		laptop, _ := state.Enrolled(key)
		return laptop.Name
	})
	s.noteLastSeen(ctx, r.Homes, heard)
	r.Awake, r.Repair = countAwake(r.Self, r.Homes, refused), sumRepair(heard)
	r.Sent, r.Removed = homeSent(state, s.cfg.Endpoint.Self(), heard), removedMayGoOff(state, removed)
	r.Night = countNight(state, heard)
	r.Store = s.checkStore(state, heard)
	r.Space = noteUncollected(judgeSpace(state, r.Homes, heard), r.Homes, heard)
	r.Space = noteTakers(r.Space, r.Homes, heard, state.Name)
	r.Repair.noteShort(state, r.Homes, heard, removed)
	r.Repair.noteUnaskable(r.RemovedOnOtherProtocols)
	r.Repair.noteSick(r.Homes)
	r.Repair.qualify(r.Awake)
	r.Repair.note(r.Homes)
	r.Repair.noteReseating(heard)
	r.Repair.noteHalts(r.Homes, heard)
	// With most laptops off, every further question would wait for its whole patience.
	var unlisted error
	if r.Awake.Level != Good && refused <= r.Awake.LaptopsAwake {
		unlisted = <-listed
	}
	rescueWait := situationWait
	if unlisted != nil {
		s.noteUnlisted(&r, state, removed, depth, unlisted)
		rescueWait = reportWait - time.Since(began)
	} else if usesBuckets && refused <= r.Awake.LaptopsAwake {
		s.noteUnconfirmed(ctx, &r.Self, state)
		if depth == NoData {
			r.S3 = s.tryS3(ctx)
			if r.S3.Level == Good {
				s.glanceAtBuckets(ctx, state)
			}
		} else {
			s.noteCodes(ctx, &r.Self)
			if s.cfg.GlanceAtBackups != nil {
				s.cfg.GlanceAtBackups(ctx)
			}
			changes := make(chan *Changes, 1)
			go func() { changes <- s.checkChanges(ctx) }()
			rules := make(chan *Answer, 1)
			go func() { rules <- s.checkRules(ctx) }()
			var owners sync.WaitGroup
			owners.Go(func() { s.checkOwners(ctx, state) })
			owners.Go(func() { s.checkOtherBackups(ctx, state) })
			r.Data = s.checkData(ctx, state, r, removed, depth)
			owners.Wait()
			if r.Data.counted {
				s.noteQuota(r.Data.room())
			} else {
				s.noteUnknown(FullQuota)
			}
			r.Night.noteData(state, r.Data)
			r.Rules = <-rules
			r.Changes = <-changes
			r.Data.noteChanges(r.Changes)
			r.Repair.noteData(r.Data)
		}
	}
	if depth != laptopsOnly {
		s.noteRescue(ctx, &r, state, removed, rescueWait)
	}
	r.Needs = s.gatherNeeds(ctx, r.Self, state, r.Homes, heard)
	r.Visits = s.listVisits(state, r.Homes, heard)
	r.Answers = s.withBackups(r.topics())
	return r, ctx.Err()
}

// probeBuckets yields an error if the list of the member's buckets gives no answer within listWait.
func (s *Service) probeBuckets(ctx context.Context, wanted bool) <-chan error {
	listed := make(chan error, 1)
	go func() {
		defer close(listed)
		if !wanted {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, listWait)
		defer cancel()
		if _, err := s.cfg.Objects.Buckets(ctx); ctx.Err() != nil && err != nil {
			listed <- errListWait
		} else if errors.Is(err, object.ErrUnavailable) && !errors.Is(err, index.ErrWentBack) {
			listed <- err
		}
	}()
	return listed
}

func (s *Service) noteUnlisted(r *Report, view roster.View, removed map[identity.Key]reply, depth Depth, why error) {
	if depth == NoData {
		r.S3 = cannotList(why)
		return
	}
	c := s.newCensus(view, r.Homes, removed)
	c.Answer = c.verdict(why)
	r.Data = &c.Data
	s.noteUnknown(FullQuota)
	r.Repair.noteData(r.Data)
}

func cannotList(why error) *Answer {
	return &Answer{Trouble, "Your buckets cannot be listed: " + why.Error() + "."}
}

func (s *Service) tryS3(ctx context.Context) *Answer {
	ctx, cancel := context.WithTimeout(ctx, sampleWait)
	defer cancel()
	buckets, err := s.cfg.Objects.Buckets(ctx)
	if err != nil {
		return cannotList(err)
	}
	return &Answer{Good, "It lists your " + plural(len(buckets), "bucket") + " at " + s.cfg.S3Endpoint + "."}
}

// Self describes this device, without asking any other.
func (s *Service) Self() Self {
	state := s.cfg.Roster()
	device, admitted := state.Device(s.cfg.Endpoint.Self())
	self := Self{Name: s.cfg.Name, Protocol: rpc.Protocol, Admitted: admitted, Retiring: device.Retiring, S3Endpoint: s.cfg.S3Endpoint, Mesh: s.cfg.Mesh.Stats(), Peers: []Peer{}}
	if host := s.cfg.Host(); host != nil {
		work := host.Work()
		self.Disk = &Disk{Used: work.Used, Spare: work.Spare, Offered: device.Capacity, Fault: work.DiskFault, NoRoom: work.NoRoom, Unseen: Printable(work.Unseen)}
		self.MayGoOff = mayGoOff(state, s.cfg.Endpoint.Self(), work)
	}
	s.noteMembership(&self, state)
	names := Names(state)
	self.noteWaysBack(names, s.cfg.Mesh.WaysBack())
	for _, link := range s.cfg.Mesh.Links() {
		self.Peers = append(self.Peers, Peer{link.Key, names[link.Key], link.Endpoint.String(), link.Kind.String(), link.RTT, link.Protocol})
	}
	return self
}

// Names returns the name of every admitted device.
func Names(state *ledger.State) map[identity.Key]string {
	names := map[identity.Key]string{}
	for _, device := range state.Devices() {
		if device.Admitted {
			names[device.Key] = device.Name
		}
	}
	return names
}
