package node

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/host"
	"keyroute.example/keyroute/internal/index/stuck"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/object/usage"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster/habit"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/internal/traffic"
	"keyroute.example/keyroute/mesh/identity"
)

func (n *Node) openStatus() error {
	cfg := n.statusOfBuckets(n.trouble)
	cfg.WaitingFiles = func() []config.Waiting { return config.WaitingFiles(n.Dir) }
	if n.Gateway != nil {
		cfg.Backups = n.Gateway.Backup.State
		cfg.StoppedBackups = n.Gateway.Backup.StoppedElsewhere
		cfg.GlanceAtBackups = n.Gateway.Backup.Glance
		cfg.WantsWord = n.wantsWord
		cfg.CheckOriginal = func() error { return nodestate.CheckOriginal(n.Dir) }
		cfg.Admission = n.VotesForAdmission
		cfg.Group = n.statusOf
		cfg.Offers, cfg.AskForOffers = n.waitingOffers, n.Gateway.Offers.Ask
		cfg.PaperIsDue = func() bool { return phrase.IsCheckDue(n.Dir, time.Now()) }
	}
	cfg.Upgrade = n.Upgrade.LastStanding
	n.Status = status.New(cfg)
	n.Presence.Watch(n.Status.NoteSleep)
	return nil
}

// statusOfBuckets is the part of a node's status that a group's has too.
func (n *Node) statusOfBuckets(trouble func() (text string, shutOut bool)) status.Config {
	cfg := status.Config{
		MissingAfter: n.missingAfter(),
		Name:         n.Config.Name, Endpoint: n.endpoint, Mesh: n.Mesh, Roster: n.Roster.State, Now: n.Now,
		Trouble: trouble, Survey: n.surveyBut,
		Host: func() status.Host {
			if h := n.Host(); h != nil {
				return hostStatus{
					h, n.traffic, n.habits, n.growth.Load(), n.Upgrade.LastStanding().AwaitsOwner(), n.diskIsWorn.Load(), n.hasHandedOff.Load(),
				}
			}
			return nil
		},
	}
	if n.Gateway == nil {
		return cfg
	}
	cfg.Objects, cfg.S3Endpoint, cfg.Unconfirmed = n.Gateway.Objects, n.Gateway.URL, n.Gateway.Objects.Unconfirmed
	cfg.SharedWithAll = n.Gateway.Objects.SharedWithAll
	cfg.MassChanges = n.massChanges
	cfg.IgnoredRules = n.Gateway.Sweeper.Ignored
	cfg.Measure = func(ctx context.Context, effort usage.Effort) (usage.Member, error) {
		return usage.Measure(ctx, n.Gateway.Objects, effort)
	}
	cfg.Owner, cfg.KeyName = n.member.Key(), n.s3KeyName
	cfg.Lacks = n.Index.Lacks
	cfg.Situation = n.Gateway.Rescue.Situation
	return cfg
}

// surveyBut is Survey without the laptops that have just been found silent.
func (n *Node) surveyBut(ctx context.Context, silent []identity.Key) (stuck.Overview, error) {
	return stuck.Look(ctx, n.RPC, n.Roster, silent...)
}

func (n *Node) waitingOffers(ctx context.Context) (offers []bucket.Offer) {
	for _, waiting := range n.Gateway.WaitingOffers(ctx) {
		offers = append(offers, waiting.Offer)
	}
	return offers
}

// s3KeyName is empty if the device has no key with that ID.
func (n *Node) s3KeyName(id string) string {
	keys, _ := config.S3Keys(n.ownDir()) // the ID will do
	for _, key := range keys {
		if key.ID == id {
			return key.Label
		}
	}
	return ""
}

type hostStatus struct {
	*host.Host
	traffic      *traffic.Meter
	habits       *habit.Tracker
	growth       *int64
	needsConsent bool
	worn         bool
	handedOff    bool
}

func (h hostStatus) Work() status.Work {
	if fault := h.Store.Health().Fault(); fault != nil {
		// The rest takes locks that a stalled disk may be holding, and the host would then pass for asleep.
		return status.Work{DiskFault: status.FaultText(fault)}
	}
	p, halts, fault := h.Repair.Progress(), h.Index.Halts(), h.DiskFault()
	unseen := ""
	if err := h.Repair.Unseen(); err != nil {
		unseen = err.Error()
	}
	return status.Work{
		Unseen: unseen, Reseating: int64(h.Index.Reseating()),
		AskedInPart: status.Tags(p.Short.AskedInPart), Overslept: h.habits.Overslept(), Growth: h.growth,
		RealDisk: h.Store.Disk(), NeedsConsent: h.needsConsent, Worn: h.worn, HandedOff: h.handedOff,
		ReserveTaker: h.Blocks.ReserveTaker(),
		Used:         h.Store.Usage().Bytes, Spare: h.Spares.Usage().Bytes, Full: h.Blocks.Full(),
		ThirdCopies: int64(h.Repair.Owed()), RepairBlocks: p.FetchBlocks, RepairBytes: p.FetchBytes,
		RepairRate: int64(p.ReceiveRate), MovingBytes: p.HandoffBytes, Damaged: int64(p.Damaged),
		Gone: status.Tags(p.Gone), Liars: status.Tags(p.Liars), Resigned: status.Tags(p.Resigned),
		DiskFault: status.FaultText(fault), NoRoom: store.DiskFull(fault), RanADay: h.habits.SawANight(),
		Stranded: int64(h.Index.Stranded()), Hopeless: int64(halts.Hopeless), Awaited: status.Tags(halts.Awaited),
		Ailing: status.Tags(halts.Ailing), Uncompared: halts.Uncompared, Uncarried: int64(halts.Uncarried),
		Uncollected: p.Uncollected > 0, Short: p.Short.Blocks, OnRemoved: int64(p.Short.OnRemoved),
		Checking:  p.Short.Checking || halts.Checking || p.Short.Overlooked && unseen == "",
		Placement: p.Short.Placement, Unasked: status.Tags(p.Short.Unasked), Volumes: p.Short.Volumes,
		Waiting: p.Short.Waiting, Relief: (*status.Relief)(h.Repair.Relief()), Month: new(h.traffic.Home()),
	}
}

func (h hostStatus) Holds(ref block.Ref) status.Copy {
	switch {
	case h.Store.Health().Fault() != nil:
		return status.UnseenCopy
	case h.Repair.Holds(ref):
		return status.CountedCopy
	case whole(h.Spares, ref):
		return status.SpareCopy
	case h.Repair.Blind():
		return status.UnseenCopy
	}
	return status.NoCopy
}

// whole reports whether a block's file has a good header and its full length.
func whole(s *store.Store, ref block.Ref) bool {
	h, err := s.Header(ref)
	return err == nil && s.Has(ref, h.Size)
}

// VotesForAdmission is how the admission of this device's member stands, while it waits for that.
func (n *Node) VotesForAdmission() (votes, needed int) { return n.gossip.Votes() }
