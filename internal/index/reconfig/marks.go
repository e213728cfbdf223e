package reconfig

// If every disk that had a write has been put back, no seat is left to wait for. Only a device that saw the write can tell, and
// to wait for all of those would let one tablet in a drawer stop its owner's buckets after each power cut. So a change without
// proof asks the devices that are on for their marks, and notes an objection of each that has seen more.
//
// Below level 4 an epoch can say none of that. The change then only waits for the seats that are away, if a device or a standby
// knows of a write that it lacks.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// A device has devicePatience to answer, and so many are asked at once.
	devicePatience, devicesAtOnce = 2 * time.Second, 256
	// markEpochs is how many epochs back a write's stamp may be from. No tombstone expires in so few.
	markEpochs = 8
)

var errOldDisks = errors.New("the seats that answer may lack a write, which one that is away has")

// trusted returns the seats that are away, if to do without them is to trust that several disks have not gone back.
func (pr *attempt) trusted() (away []identity.Key) {
	old, voters := pr.Config, pr.reports.Voters(pr.Config)
	rebooted := slices.DeleteFunc(slices.Clone(voters), func(v seat.Voter) bool { return v.Blank || v.Heir || old.Live(v) })
	if len(rebooted) < 2 {
		return nil
	}
	return pr.absent(voters)
}

// askDevices adds to the marks that the contest remembers. One that has been heard counts even if its device then sleeps.
func (pr *attempt) askDevices(ctx context.Context) error {
	devices, err := pr.users()
	if err != nil {
		return err
	}
	heard := pr.askMarks(ctx, append(devices, pr.otherDevices(devices)...), pr.earliestMark())
	c := pr.contests.lock(pr.Config.Partition)
	defer pr.contests.unlock()
	if c.marks == nil {
		c.marks = map[identity.Key][]wire.Mark{}
	}
	maps.Copy(c.marks, heard)
	return nil
}

// earliestMark is the first epoch whose writes the change may have lost.
func (pr *attempt) earliestMark() uint64 {
	epoch := pr.Config.Epoch
	if open := pr.Config.Leaps.Open; len(open) > 0 {
		epoch = open[0].From
	}
	return epoch - min(epoch, markEpochs)
}

// askMarks returns those of the devices that answer, from an epoch on.
func (pr *attempt) askMarks(ctx context.Context, devices []identity.Key, from uint64) map[identity.Key][]wire.Mark {
	request := wire.MarksRequest{Successor: successor.Of(pr.host.Roster.Current()).ID, Partition: pr.Config.Partition, Epoch: from}
	heard := askEach(ctx, pr.host, wire.Marks, devices, request)
	for _, device := range devices {
		if _, answered := heard[device]; !answered && time.Since(pr.host.Started) >= hearingTime {
			pr.missed.Add(device, time.Now())
		}
	}
	return heard
}

// askEach calls members' devices, and returns the replies of those that answer in time.
func askEach[Q, A any](ctx context.Context, host *local.Host, method rpc.Typed[Q, A], devices []identity.Key, request Q) map[identity.Key]A {
	var (
		calls errgroup.Group
		mu    sync.Mutex
		heard = map[identity.Key]A{}
	)
	ctx, cancel := context.WithTimeout(ctx, devicePatience)
	defer cancel()
	calls.SetLimit(devicesAtOnce)
	for _, device := range devices {
		calls.Go(func() error {
			if reply, err := method.Call(ctx, successor.Real(host.Endpoint), rpc.Call{To: device, Class: pace.Index}, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				heard[device] = reply
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return heard
}

// lastChance reports whether the change may go on for good without a write: it has no proof and no seat to wait for, or
// it may close a leap.
func (pr *attempt) lastChance() bool {
	old, voters := pr.Config, pr.reports.Voters(pr.Config)
	closes := slices.ContainsFunc(old.Leaps.Open, func(leap seat.Leap) bool { return len(pr.witnesses(leap)) >= len(leap.Awaited) })
	return closes && !old.Parked() || !old.HasEveryWrite(voters) && len(pr.absent(voters)) == 0
}

// withObjections adds those of the devices whose marks the merged records lack. An open leap may yet bring the writes back.
func (pr *attempt) withObjections(ctx context.Context, leaps seat.Leaps, sources []seat.Seat) (seat.Leaps, error) {
	leaps = leaps.Withdraw(pr.withdrawn)
	if leaps.AnyOpen() || !pr.knowsLeaps() {
		return leaps, nil
	}
	heard := pr.heardMarks()
	if len(heard) == 0 {
		return leaps, nil
	}
	if err := pr.gather(ctx, sources); err != nil {
		return leaps, err
	}
	ahead, err := pr.devicesAhead(heard)
	for _, device := range ahead {
		pr.host.Log.Warn("a device has seen a version that no laptop has, so its buckets refuse requests",
			"partition", pr.Config.Partition, "device", device.Short())
		leaps = leaps.Object(seat.Objection{Device: device, From: pr.earliestMark()})
	}
	return leaps, err
}

// reviewObjections reports whether a device no longer objects, as when its owner has had it forget its marks.
func (pr *attempt) reviewObjections(ctx context.Context) bool {
	for _, objection := range pr.Config.Leaps.Objections {
		if _, admitted := pr.host.Roster.Current().Device(objection.Device); admitted {
			heard := pr.askMarks(ctx, []identity.Key{objection.Device}, objection.From)
			if ahead, err := pr.devicesAhead(heard); len(heard) == 0 || len(ahead) > 0 || err != nil {
				continue
			}
		}
		pr.withdrawn = append(pr.withdrawn, objection.Device)
	}
	return len(pr.withdrawn) > 0
}

// users lists the devices of the members who own a bucket of the partition, or are its guests by name.
func (pr *attempt) users() (devices []identity.Key, _ error) {
	guests, err := pr.guests()
	for owner, grants := range guests {
		for _, grant := range append(grants, record.Grant{Member: owner}) {
			devices = append(devices, pr.devicesOf(grant.Member)...)
		}
	}
	slices.SortFunc(devices, identity.Key.Compare)
	return slices.Compact(devices), err
}

// otherDevices lists the rest, if all can be asked at once. An old disk lacks the buckets and the guests that are newer
// than it. One that has just failed to answer is left out, or hundreds of empty partitions would each wait for it.
func (pr *attempt) otherDevices(users []identity.Key) (others []identity.Key) {
	all := pr.host.Roster.Current().Gateways()
	if len(all) > devicesAtOnce {
		return nil
	}
	for _, device := range all {
		if missed, _ := pr.missed.Peek(device.Key); time.Since(missed) >= hearingTime && !slices.Contains(users, device.Key) {
			others = append(others, device.Key)
		}
	}
	return others
}

// vetDisks is for below level 4. It merges the frozen records, and fails if a device or a standby knows of a write that they lack.
func (pr *attempt) vetDisks(ctx context.Context, sources []seat.Seat) error {
	old, away := pr.Config, pr.trusted()
	if len(away) == 0 {
		return nil
	}
	if err := pr.gather(ctx, sources); err != nil {
		return err
	}
	ahead, err := pr.devicesAhead(pr.heardMarks())
	if err != nil {
		return err
	}
	var witness identity.Key
	if len(ahead) > 0 {
		witness = ahead[0]
	} else {
		witness = pr.standbyAhead(ctx)
	}
	if witness.IsZero() {
		return ctx.Err()
	}
	if len(pr.host.AwaitedWitnesses(old)) == 0 {
		pr.host.Log.Warn("a laptop's index seems to be an old copy, so some buckets wait for the laptops that are away",
			"partition", old.Partition, "says", witness.Short())
	}
	pr.host.AwaitWitnesses(old, away)
	return errOldDisks
}

func (pr *attempt) heardMarks() map[identity.Key][]wire.Mark {
	defer pr.contests.unlock()
	return maps.Clone(pr.contests.lock(pr.Config.Partition).marks)
}

// devicesAhead lists those that have a mark above this host's record.
func (pr *attempt) devicesAhead(heard map[identity.Key][]wire.Mark) (ahead []identity.Key, _ error) {
	err := pr.host.Store.View(pr.Config.Partition, func(tx *store.Tx) error {
		lacks := func(m wire.Mark) bool {
			if tx.Get(m.Key).Stamp.Compare(m.Stamp) >= 0 {
				return false
			}
			policy, _ := record.Decode(tx.Get(record.Key{Bucket: m.Key.Bucket}).Body) // there may be none
			return m.Stamp.Counter >= policy.Record.Floor                             // or it has gone with its bucket
		}
		for device, marks := range heard {
			if slices.ContainsFunc(marks, lacks) {
				ahead = append(ahead, device)
			}
		}
		return nil
	})
	return ahead, err
}

// standbyAhead returns a host without a seat that has a write of this epoch above this host's record, or zero.
func (pr *attempt) standbyAhead(ctx context.Context) identity.Key {
	old := pr.Config
	compared := []record.Sum{{}, pr.host.Store.Status(old.Partition).Sum}
	for key, report := range pr.reports {
		if old.Has(key) || slices.Contains(compared, report.Sum) {
			continue
		}
		if pr.copier.IsAhead(ctx, key, old) {
			return key
		}
		compared = append(compared, report.Sum)
	}
	return identity.Key{}
}
