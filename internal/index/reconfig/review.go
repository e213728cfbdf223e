package reconfig

// While a leap is open, changes note the owners whose devices have confirmed it, and hear the hosts that it did without.

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/index/acks"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// hearAgainAfter is how long a host is left alone whose records could not be copied. Writes wait during each try.
	hearAgainAfter = time.Minute
	// farGenerations is how far a forgotten branch may have got. One that is further on has begun to drop its tombstones, so
	// a merge could bring deleted names back.
	farGenerations = seat.TombstoneGenerations - 5
)

type replies = map[identity.Key]wire.ConfirmReply

// review is what a run remembers of a partition's leaps.
type review struct {
	last      uint64                     // see seat.Leaps
	agreed    replies                    // by device. A promise stands, so an owner's devices need not be on together.
	failed    map[identity.Key]time.Time // when a host's records could not be copied
	allowance *rate.Limiter              // nil until there has been a leap
}

// follow takes the leaps of a new epoch.
func (r *review) follow(leaps seat.Leaps) {
	if !leaps.AnyOpen() {
		r.agreed, r.failed = nil, nil
	}
	if leaps.Last == r.last {
		return
	}
	if r.allowance == nil {
		r.allowance = newAllowance()
	}
	r.allowance.Allow()
	r.last, r.agreed = leaps.Last, nil
}

// unwillingIfTestifying has plans pass over a host that has yet to be heard.
func unwillingIfTestifying(report seat.Report) seat.Report {
	report.Leaving = report.Leaving || seat.Testifies(report.Testimonies)
	return report
}

// calledForByLeaps is CalledFor, for a change that nothing else calls for. It may wait for devices, which no other should.
func (pr *attempt) calledForByLeaps(ctx context.Context, planned []seat.Seat) bool {
	pr.Furthers = pr.Review && pr.Planner.Enough(planned) && (pr.reviewLeaps(ctx) || pr.reviewObjections(ctx))
	return pr.Furthers
}

// reviewLeaps reports whether a change would get an open leap further.
func (pr *attempt) reviewLeaps(ctx context.Context) bool {
	old := pr.Config
	if !old.Leaps.AnyOpen() || old.Parked() {
		return false
	}
	for _, leap := range old.Leaps.Open {
		if len(pr.witnesses(leap)) > 0 {
			return true
		}
	}
	guests, err := pr.guests()
	if err != nil {
		return false
	}
	owners := pr.observer.Refused(old)
	if pr.observer.JustLeapt(pr.Status) {
		pr.observer.NoteAsked(old)
		owners = slices.AppendSeq(owners, maps.Keys(guests))
	}
	agreed := pr.gatherPromises(ctx, pr.writersOf(owners, guests))
	for _, owner := range owners {
		hasRoom := old.Leaps.Confirm(owner).Serves(owner)
		if hasRoom && pr.speakFor(owner, guests[owner], old.Leaps, agreed) {
			pr.confirmed = append(pr.confirmed, owner)
		}
	}
	return len(pr.confirmed) > 0
}

// gatherPromises has devices confirm the open leaps, and returns the replies of all that have ever done so.
func (pr *attempt) gatherPromises(ctx context.Context, devices []identity.Key) replies {
	old, agreed := pr.Config, replies{}
	maps.Copy(agreed, pr.contests.lock(old.Partition).review.agreed)
	pr.contests.unlock()
	devices = slices.DeleteFunc(devices, func(device identity.Key) bool { _, has := agreed[device]; return has })
	for device, reply := range pr.askToConfirm(ctx, devices, pr.Chain) {
		if reply.Entry.Promised == old.Leaps.Last && reply.Entry.ConfirmsAll(old.Leaps) {
			agreed[device] = reply
		}
	}
	r := &pr.contests.lock(old.Partition).review
	defer pr.contests.unlock()
	if r.last == old.Leaps.Last {
		r.agreed = agreed
	}
	return agreed
}

// wouldConfirm fails unless each owner that this host knows of could confirm a leap. It binds no device.
func (pr *attempt) wouldConfirm(ctx context.Context, leap seat.Leap) error {
	guests, err := pr.guests()
	if err != nil {
		return err
	}
	leaps := pr.Config.Leaping(pr.Config, leap).Leaps
	// An owner who waits for an earlier leap loses nothing by this one.
	owners := slices.DeleteFunc(slices.Collect(maps.Keys(guests)), func(owner identity.Key) bool {
		return !pr.host.Roster.Current().IsMember(owner) || !pr.Config.Leaps.Serves(owner)
	})
	heard := pr.askToConfirm(ctx, pr.writersOf(owners, guests), nil)
	if slices.ContainsFunc(owners, func(owner identity.Key) bool { return !pr.speakFor(owner, guests[owner], leaps, heard) }) {
		return errUnconfirmed
	}
	return nil
}

// askToConfirm returns the replies of the devices that answer.
func (pr *attempt) askToConfirm(ctx context.Context, devices []identity.Key, chain seat.Chain) replies {
	key := acks.Key{Successor: successor.Of(pr.host.Roster.Current()).ID, Partition: pr.Config.Partition}
	return askEach(ctx, pr.host, wire.Confirm, devices, wire.ConfirmRequest{Key: key, Chain: chain})
}

// guests returns the owners of the partition's buckets, each with the grants of all of those.
func (pr *attempt) guests() (map[identity.Key][]record.Grant, error) {
	grants := map[identity.Key][]record.Grant{}
	err := pr.host.Store.View(pr.Config.Partition, func(tx *store.Tx) error {
		for bucket := range tx.Buckets(record.BucketID{}) {
			for first := range tx.Items(bucket.Range) { // the policy, if there is one
				if signed, err := record.Decode(first.Body); err == nil { // a release note has no body, and names nobody
					grants[signed.Owner()] = append(grants[signed.Owner()], signed.Record.Grants...)
				}
				break
			}
		}
		return nil
	})
	return grants, err
}

// writingMembers lists an owner, and the guests who may write. Everyone is among them if all may.
func writingMembers(owner identity.Key, grants []record.Grant) []identity.Key {
	members := []identity.Key{owner}
	for _, grant := range grants {
		if grant.Write {
			members = append(members, grant.Member)
		}
	}
	return members
}

// writersOf lists the devices that may write to the owners' buckets.
func (pr *attempt) writersOf(owners []identity.Key, guests map[identity.Key][]record.Grant) (devices []identity.Key) {
	for _, owner := range owners {
		for _, member := range writingMembers(owner, guests[owner]) {
			devices = append(devices, pr.devicesOf(member)...)
		}
	}
	slices.SortFunc(devices, identity.Key.Compare)
	return slices.Compact(devices)
}

func (pr *attempt) devicesOf(member identity.Key) (devices []identity.Key) {
	for _, device := range pr.host.Roster.Current().Gateways() {
		if device.Member == member {
			devices = append(devices, device.Key)
		}
	}
	return devices
}

// speakFor reports whether the replies confirm the leaps for everybody who can have written to an owner's buckets.
func (pr *attempt) speakFor(owner identity.Key, grants []record.Grant, leaps seat.Leaps, heard replies) bool {
	unconfirmed := slices.IndexFunc(leaps.Open, func(leap seat.Leap) bool { return leap.To > leaps.Through(owner) })
	if unconfirmed < 0 {
		return false
	}
	return !slices.ContainsFunc(writingMembers(owner, grants), func(member identity.Key) bool {
		return !pr.speakForMember(member, leaps, leaps.Open[unconfirmed].From, heard)
	})
}

// speakForMember is speakFor for one writer. Nobody can speak for a device that has been revoked, so one of the others must
// have known of that before the epoch from which writes may be missing.
func (pr *attempt) speakForMember(member identity.Key, leaps seat.Leaps, from uint64, heard replies) bool {
	view := pr.host.Roster.Current()
	if !view.IsMember(member) { // nor for a former member, or for everyone
		return false
	}
	era, _ := view.Era(member)
	isStranger := func(device identity.Key) bool { _, known := view.Owner(device); return !known }
	accounted := !view.Exposed(member)
	for _, device := range pr.devicesOf(member) {
		reply, answered := heard[device]
		rosterIsBehind := reply.Era > era || slices.ContainsFunc(reply.Devices, isStranger)
		if !answered || rosterIsBehind || !reply.Entry.ConfirmsAll(leaps) {
			return false
		}
		accounted = accounted || era > 0 && reply.Entry.Era == era && reply.Entry.EraFrom < from
	}
	return accounted
}

// witnesses lists the hosts that can be heard on a leap now, or be given up.
func (pr *attempt) witnesses(leap seat.Leap) (hosts []identity.Key) {
	failed := maps.Clone(pr.contests.lock(pr.Config.Partition).review.failed)
	pr.contests.unlock()
	for _, key := range leap.Awaited {
		if _, reported := pr.reports[key]; !reported && pr.host.GivenUp(leap, key) {
			hosts = append(hosts, key)
		}
	}
	for key, report := range pr.reports {
		_, testifies := seat.TestimonyOn(leap, report.Testimonies)
		if (testifies || slices.Contains(leap.Awaited, key)) && time.Since(failed[key]) >= hearAgainAfter {
			hosts = append(hosts, key)
		}
	}
	return hosts
}

// hearWitnesses merges what they hold, once the epoch is frozen, and returns what the next one says of the leaps so far.
// A parked epoch's records must stay as they are.
func (pr *attempt) hearWitnesses(ctx context.Context) seat.Leaps {
	old, leaps := pr.Config, pr.Config.Leaps
	if old.Parked() {
		return leaps
	}
	for _, leap := range old.Leaps.Open {
		var heard, named []identity.Key
		for _, key := range pr.witnesses(leap) {
			testimony, _ := seat.TestimonyOn(leap, pr.reports[key].Testimonies)
			if err := pr.hear(ctx, key, leap, testimony); err != nil {
				pr.noteUnheard(key, err)
				named = append(named, key)
				continue
			}
			heard, named = append(heard, key), append(named, testimony.Names...)
		}
		leaps = leaps.Hear(leap.To, heard, named)
	}
	for _, owner := range pr.confirmed {
		leaps = leaps.Confirm(owner)
	}
	return leaps
}

func (pr *attempt) hear(ctx context.Context, key identity.Key, leap seat.Leap, testimony seat.Testimony) error {
	old := pr.Config
	if !testimony.Records {
		return nil
	}
	if seat.Passed(testimony.Generation) >= seat.Passed(old.Generation)+farGenerations {
		guests, err := pr.guests()
		if err != nil {
			return err
		}
		for owner := range guests {
			if old.Leaps.Through(owner) < leap.To {
				return errOldDisks
			}
		}
	}
	return pr.copier.Hear(ctx, key, old, leap)
}

func (pr *attempt) noteUnheard(key identity.Key, cause error) {
	pr.host.Log.Warn("a laptop has returned, and what it holds cannot be merged yet",
		"partition", pr.Config.Partition, "laptop", key.Short(), "error", cause)
	r := &pr.contests.lock(pr.Config.Partition).review
	defer pr.contests.unlock()
	if r.failed == nil {
		r.failed = map[identity.Key]time.Time{}
	}
	r.failed[key] = time.Now()
}
