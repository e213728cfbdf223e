package reconfig

// If every disk that had a write has been put back, no seat is left to wait for. Only a device that saw the write can tell, and
// to wait for all of those would let one tablet in a drawer stop its owner's buckets after each power cut. So a change without
// proof asks the devices that are on for their marks, and goes by each that has seen more.
//
// Old disks may not know who uses the partition. If the devices are few, all are asked. Otherwise a summons has its users name
// themselves. One that hears of the summons too late shows its marks to the next seats, which then end their epoch.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// A device has devicePatience for each answer, and marksPatience for them all. So many are asked at once.
	devicePatience, marksPatience, devicesAtOnce = 2 * time.Second, 15 * time.Second, 256
	// markEpochs is how many epochs back a write's stamp may be from.
	markEpochs = 8
	// A device is asked to prove a loss in provableBuckets of one partition, by up to proofsAsked marks of each.
	provableBuckets, proofsAsked = 16, 8
	// hearingTime is how long a laptop that has started may take to reach the others that are on.
	hearingTime = 15 * time.Second
	// summonsTime is how long a summons takes to reach the devices that are on, and their answers to come back.
	summonsTime = 8 * time.Second
)

var errSummoned = errors.New("the members' devices have not yet had time to answer")

// lastName ends a bucket.
var lastName = record.Name(bytes.Repeat([]byte{0xff}, len(record.Name{})))

// inquiry asks devices what they have seen of an epoch, and compares that with this host's records.
type inquiry struct {
	host  *local.Host
	epoch seat.Config
}

func (pr *attempt) inquiry() inquiry { return inquiry{pr.host, pr.Config} }

func (pr *attempt) mayHaveForgotten() bool { return pr.inquiry().mayHaveForgotten(pr.reports) }

// mayHaveForgotten reports whether old disks could hide a write, or the end of the epoch, from the seats that have reported.
func (q inquiry) mayHaveForgotten(reports seat.Reports) bool {
	switch old := q.epoch; {
	case old.Parked():
		return !old.RemembersMorning(reports)
	case old.Epoch == 0: // an image may be older than the founding
		return len(q.host.Runs()) > 1
	}
	return !q.epoch.HasEveryWrite(reports.Voters(q.epoch))
}

// asksAll reports whether every device is asked. In a morning most partitions change at once, and that would jam a slow mesh.
func (pr *attempt) asksAll() bool {
	return !pr.Config.Parked() && len(pr.host.Roster.Current().Gateways()) <= devicesAtOnce
}

// summon tells the devices that the partition may have lost writes. Unless all will be asked, it waits until they have had time.
// Each new attempt would probe every seat again, so only a partition that is one of hundreds gives up its turn instead.
func (pr *attempt) summon(ctx context.Context) error {
	if !pr.mayHaveForgotten() || pr.host.Summons == nil || pr.host.Roster.Current().Level() < level.Fourth {
		return nil
	}
	c := pr.contests.lock(pr.Config.Partition)
	first := c.summoned.IsZero()
	if first {
		c.summoned = time.Now()
	}
	left := summonsTime - time.Since(c.summoned)
	pr.contests.unlock()
	if first {
		pr.host.Summons.Summon(pr.Config.Partition)
	}
	if left > 0 && !pr.asksAll() && (pr.unused || !wake.After(ctx, left)) {
		return errSummoned
	}
	return nil
}

// witnesses lists the devices to ask. One that has just failed to answer is left out, or hundreds of empty partitions would each
// wait for it.
func (pr *attempt) witnesses() []identity.Key {
	view, devices := pr.host.Roster.Current(), slices.Clone(pr.host.Hailers(pr.Config))
	for _, report := range pr.reports {
		devices = append(devices, report.Hailers[:min(len(report.Hailers), local.MaxHailers)]...)
	}
	if pr.mayHaveForgotten() && (pr.asksAll() || view.Level() < level.Fourth && !pr.Config.Parked()) {
		users := pr.users()
		for _, device := range view.Gateways() {
			missed, _ := pr.missed.Peek(device.Key)
			if users[device.Member] || pr.asksAll() && time.Since(missed) >= hearingTime {
				devices = append(devices, device.Key)
			}
		}
	}
	slices.SortFunc(devices, identity.Key.Compare)
	return slices.DeleteFunc(slices.Compact(devices), func(key identity.Key) bool { _, admitted := view.Device(key); return !admitted })
}

// earliestMark is the first epoch whose writes the change may have lost. One that has proof is asked about an earlier change.
func (pr *attempt) earliestMark() uint64 {
	if !pr.mayHaveForgotten() {
		return 0
	}
	return pr.Config.Epoch - min(pr.Config.Epoch, markEpochs)
}

func (q inquiry) marksRequest(from uint64) wire.MarksRequest {
	index := successor.Of(q.host.Roster.Current()).ID
	return wire.MarksRequest{Successor: index, Partition: q.epoch.Partition, Epoch: from, Generation: q.epoch.Generation}
}

// compareMarks reads a device's marks from a request on, until it comes to some that this host's records lack.
func (q inquiry) compareMarks(ctx context.Context, device identity.Key, request wire.MarksRequest) ([]wire.Mark, error) {
	for {
		marks, err := askDevice(ctx, q.host, wire.Marks, device, request)
		if err != nil {
			return nil, err
		}
		lacking, err := q.host.Lacking(q.epoch.Partition, marks)
		if err != nil || len(lacking) > 0 || len(marks) < wire.MaxMarks {
			return lacking, err
		}
		last := marks[len(marks)-1].Key
		if last.Compare(request.After) <= 0 { // release 0.6 sends the same again
			return nil, nil
		}
		request.After = last
	}
}

func askDevice[A any](
	ctx context.Context, host *local.Host, method rpc.Typed[wire.MarksRequest, A], device identity.Key, request wire.MarksRequest,
) (A, error) {
	ctx, cancel := context.WithTimeout(ctx, devicePatience)
	defer cancel()
	return method.Call(ctx, successor.Real(host.Endpoint), rpc.Call{To: device, Class: pace.Index}, request)
}

// askAtOnce runs ask with each device's number.
func askAtOnce(ctx context.Context, devices []identity.Key, ask func(context.Context, int)) {
	ctx, cancel := context.WithTimeout(ctx, marksPatience)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(devicesAtOnce)
	for i := range devices {
		calls.Go(func() error { ask(ctx, i); return nil })
	}
	_ = calls.Wait() // none fails
}

// devicesAhead lists those that have a mark above this host's records. One that has been heard counts even if it then sleeps.
func (pr *attempt) devicesAhead(ctx context.Context, devices []identity.Key) (ahead []identity.Key, _ error) {
	p, q := pr.Config.Partition, pr.inquiry()
	askAtOnce(ctx, devices, func(ctx context.Context, i int) {
		if lacking, err := q.compareMarks(ctx, devices[i], q.marksRequest(pr.earliestMark())); err == nil {
			pr.contests.noteLacking(p, devices[i], lacking)
		} else if time.Since(pr.host.Started) >= hearingTime {
			pr.missed.Add(devices[i], time.Now())
		}
	})
	for device, marks := range pr.heardMarks() {
		lacking, err := pr.host.Lacking(p, marks)
		if err != nil {
			return nil, err
		}
		if len(lacking) > 0 {
			ahead = append(ahead, device)
		}
	}
	return ahead, nil
}

func (cs *contests) noteLacking(p uint16, device identity.Key, lacking []wire.Mark) {
	c := cs.lock(p)
	defer cs.unlock()
	if c.marks == nil {
		c.marks = map[identity.Key][]wire.Mark{}
	}
	if c.marks[device] = lacking; len(lacking) == 0 {
		delete(c.marks, device)
	}
}

// objections returns those of the next epoch. It adds one for each device whose marks the merged records lack.
// It fails instead while a host is away that may bring those writes back.
func (pr *attempt) objections(ctx context.Context, sources []seat.Seat) (seat.Objections, error) {
	objections, devices := pr.Config.Objections.Without(pr.withdrawn), pr.witnesses()
	if len(devices) == 0 && len(pr.heardMarks()) == 0 || pr.wasOverruled() {
		return objections, nil
	}
	if err := pr.gather(ctx, sources); err != nil {
		return nil, err
	}
	ahead, err := pr.devicesAhead(ctx, devices)
	if err != nil || len(ahead) == 0 {
		return objections, err
	}
	if err := pr.waitFor(pr.unheard(pr.reports)); err != nil {
		return nil, err
	}
	view := pr.host.Roster.Current()
	if view.Level() < level.Fourth { // no epoch can list an objection
		return objections, nil
	}
	proven := make([][]record.BucketID, len(ahead))
	askAtOnce(ctx, ahead, func(ctx context.Context, i int) {
		// If a call fails, the device is asked again when it shows its marks to the next epoch.
		proven[i], _ = pr.inquiry().provenLosses(ctx, ahead[i], pr.earliestMark(), pr.heardMarks()[ahead[i]])
	})
	for i, device := range ahead {
		pr.host.Log.Warn("a device has seen a version that no laptop has, so its buckets refuse requests",
			"partition", pr.Config.Partition, "device", device.Short())
		objections = objections.With(seat.Objection{Device: device, From: pr.earliestMark()}, view.Owner)
		for _, bucket := range proven[i] {
			objections = objections.With(seat.Objection{Device: device, From: pr.Config.Epoch + 1, Proven: bucket}, view.Owner)
		}
	}
	return objections, nil
}

// provenLosses lists the buckets of which a guest's device shows a signed record that this host lacks. The list counts with an
// error too, but may then be short.
func (q inquiry) provenLosses(
	ctx context.Context, device identity.Key, from uint64, heard []wire.Mark,
) (buckets []record.BucketID, err error) {
	request := q.marksRequest(from)
	lacking, err := q.host.Lacking(q.epoch.Partition, heard)
	var failure error
	for asked := 0; len(lacking) > 0 && asked < provableBuckets; asked++ {
		bucket := lacking[0].Key.Bucket
		isProven, unheard := q.provesAny(ctx, device, bucket, lacking)
		if failure = cmp.Or(failure, unheard); isProven {
			buckets = append(buckets, bucket)
		}
		request.After = record.Key{Bucket: bucket, Name: lastName}
		lacking, err = q.compareMarks(ctx, device, request)
	}
	return buckets, cmp.Or(failure, err)
}

// provesAny asks for the records behind a bucket's marks, until one proves a loss. The device may no longer have the first.
func (q inquiry) provesAny(ctx context.Context, device identity.Key, bucket record.BucketID, lacking []wire.Mark) (bool, error) {
	member, _ := q.host.Roster.Current().Owner(device)
	proves := func(item record.Item) bool { return item.Key.Bucket == bucket && q.provesLoss(item, member) }
	request := q.marksRequest(0)
	for _, mark := range lacking[:min(len(lacking), proofsAsked)] {
		if mark.Key.Bucket != bucket {
			break
		}
		request.After = mark.Key
		items, err := askDevice(ctx, q.host, wire.Grants, device, request)
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(items[:min(len(items), 2)], proves) {
			return true, nil
		}
	}
	return false, nil
}

// ProvesMore reports whether a device whose objection the epoch lists can prove a loss that it does not list. The device may have
// been out of reach when it was first asked.
func (s *Voter) ProvesMore(ctx context.Context, epoch seat.Config, device identity.Key, marks []wire.Mark) (bool, error) {
	if _, isAsked := s.proving.LoadOrStore(device, nil); isAsked { // or a slow one could keep all of this host's requests waiting
		return false, rpc.ErrBusy
	}
	defer s.proving.Delete(device)
	ctx, cancel := context.WithTimeout(ctx, marksPatience)
	defer cancel()
	buckets, err := inquiry{s.host, epoch}.provenLosses(ctx, device, 0, marks)
	for _, bucket := range buckets {
		more := epoch.Objections.With(seat.Objection{Device: device, Proven: bucket}, s.host.Roster.Current().Owner)
		if len(more) > len(epoch.Objections) {
			return true, nil
		}
	}
	return false, err
}

// provesLoss takes only what a guest cannot have made, and only from a member whom the bucket lets in.
func (q inquiry) provesLoss(item record.Item, member identity.Key) bool {
	lacking, _ := q.host.Lacking(q.epoch.Partition, []wire.Mark{{Key: item.Key, Stamp: item.Stamp}})
	if len(lacking) == 0 || item.Key.IsKept() {
		return false
	}
	signed, err := record.Verify(item)
	// A former writer can sign any record, and a former manager or a thief any policy.
	if err != nil || !ranking.IsEndorsed(q.host.Roster.Current(), item.Body) {
		return false
	}
	if item.Key.Name == record.PolicyName {
		return record.Allows(signed.Record.Grants, member, false)
	}
	if q.epoch.Forgets(signed.Generation) { // it may have been deleted, and its tombstone dropped
		return false
	}
	var policy record.Signed
	_ = q.host.Store.View(q.epoch.Partition, func(tx *store.Tx) error { // a disk that fails stops the change anyway
		policy, _ = record.Decode(tx.Get(record.Key{Bucket: item.Key.Bucket}).Body) // there may be none
		return nil
	})
	return record.Allows(policy.Record.Grants, member, false)
}

// endsObjection reports whether a device no longer objects, as when its owner has had it forget its marks. It may wait for
// devices, so it is only for a change that nothing else calls for.
func (pr *attempt) endsObjection(ctx context.Context, planned []seat.Seat) bool {
	if !pr.Review || !pr.Planner.Enough(planned) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, marksPatience)
	defer cancel()
	for i, objection := range pr.Config.Objections {
		if !pr.Config.Objections[:i].Lists(objection.Device) && pr.inquiry().confirmWithdrawn(ctx, objection.Device) == nil {
			pr.withdrawn = append(pr.withdrawn, objection.Device)
		}
	}
	pr.Furthers = len(pr.withdrawn) > 0
	return pr.Furthers
}

// users has the members who own a bucket of the partition, or are its guests by name.
func (pr *attempt) users() map[identity.Key]bool {
	members := map[identity.Key]bool{}
	_ = pr.host.Store.View(pr.Config.Partition, func(tx *store.Tx) error { // a disk that fails stops the change anyway
		for bucket := range tx.Buckets(record.BucketID{}) {
			for first := range tx.Items(bucket.Range) { // the policy, if there is one
				if signed, err := record.Decode(first.Body); err == nil { // a release note has no body, and names nobody
					members[signed.Owner()] = true
					for _, grant := range signed.Record.Grants {
						members[grant.Member] = true
					}
				}
				break
			}
		}
		return nil
	})
	return members
}

func (pr *attempt) heardMarks() map[identity.Key][]wire.Mark {
	defer pr.contests.unlock()
	return maps.Clone(pr.contests.lock(pr.Config.Partition).marks)
}
