package index

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh/identity"
)

// Retention is for how many whole generations the seats keep a record after it has been replaced or deleted.
const Retention = seat.Retention

// Leeway is by how much an altered gateway can make a write seem earlier or later than it was.
const Leeway = wire.Leeway

// UsualSkew is less than matters to a time that somebody has typed.
const UsualSkew = record.UsualSkew

// historyPatience is how long the seat that sends a page of history may be silent before another is asked.
const historyPatience = 2 * time.Second

// What package record says of the past.
type (
	Since  = record.Since
	Forget = record.Forget
	Tag    = record.Tag
)

// TagOf is short for a device's key.
var TagOf = record.TagOf

// SignForget takes the secret that a member's recovery phrase gives.
var SignForget = record.SignForget

// Past is an owner's access to the records that have been replaced or deleted.
type Past interface {
	// History passes visit the current and kept records that the query selects, a page at a time. They come in the order
	// of their names, and the newest of each first. They include every write that was acknowledged before the call, until it
	// is dropped from the past. Their signatures have been checked.
	History(ctx context.Context, bucket Bucket, query HistoryQuery, visit func([]Version) error) error
	// Cut has the seats end their epoch, and returns it. Whatever is replaced from now on is kept since a later one.
	Cut(ctx context.Context, bucket Bucket) (Since, error)
	// Skew compares the clocks of the seats that are awake with this device's.
	Skew(ctx context.Context, bucket Bucket) (Skew, error)
	// DropPast stores the owner's leave to drop the past up to an epoch that has ended. The seats drop it within seconds.
	DropPast(ctx context.Context, bucket Bucket, leave Forget) error
	// Dropped returns how far the latest such leave reaches, or zero.
	Dropped(ctx context.Context, bucket Bucket) (Since, error)
}

// HistoryQuery selects names. The zero value selects all.
type HistoryQuery struct {
	First Name
	Last  *Name // nil for no limit
	// ChangedAfter lets the seats leave out the names that have been as they are since then.
	ChangedAfter time.Time
	// OrKept keeps those in that have a kept record.
	OrKept bool
	// UpTo, unless it is zero, lets them leave out the later writes of First.
	UpTo Stamp
	// Own selects only the records that this device's member has signed. From level.Fourth on, a guest may ask for those.
	Own bool
}

// Version is one write of a name.
type Version struct {
	Record  Record
	Writer  identity.Key // a member
	Current bool         // a read would return it, or say that it is left over from a deleted bucket
	Since   Since        // when it was replaced; zero unless it is kept
	Left    uint64       // for how many more whole generations it is kept
	Age     uint64       // as in a Lookup
	// Generation is what a write that names the version's uploads puts on its commit.
	Generation uint64
}

func (v Version) place() record.NameStamp {
	return record.NameStamp{Name: v.Record.Entry.Name, Stamp: v.Record.Entry.Stamp}
}

// History implements Past.
func (c *Client) History(ctx context.Context, bucket Bucket, query HistoryQuery, visit func([]Version) error) error {
	request := wire.HistoryRequest{Bucket: bucket, Last: query.Last, Own: query.Own}
	request.After = record.NameStamp{Name: query.First, Stamp: record.Top}
	if !query.UpTo.IsZero() {
		request.After.Stamp = Stamp{Counter: query.UpTo.Counter + 1}
	}
	fourth := c.roster.Current().Level() >= level.Fourth
	if !query.ChangedAfter.IsZero() && (fourth || !query.OrKept) {
		request.ChangedAfter = query.ChangedAfter.UnixMilli()
		request.Sparse, request.OrKept = fourth && request.ChangedAfter != 0, query.OrKept
	}
	for {
		p := &page{request: request, checked: map[string]record.Signed{}}
		versions, through, err := c.readPage(ctx, p)
		if err != nil {
			return err
		}
		if err := visit(versions); err != nil || through == nil {
			return err
		}
		request.After = *through
	}
}

// page is the reading of one page of history.
type page struct {
	request wire.HistoryRequest
	checked map[string]record.Signed // by body
}

type pageAnswers = []quorum.Answer[wire.HistoryReply]

// readPage takes one seat's page if a majority has the same. Otherwise it asks them all, and joins their pages.
func (c *Client) readPage(ctx context.Context, p *page) ([]Version, *record.NameStamp, error) {
	round := quorum.Round[wire.HistoryRequest, wire.HistoryReply]{
		Method: wire.History, Partition: p.request.Bucket.Partition(), Body: p.request, Bulk: historyPatience,
		Valid:  func(_ identity.Key, _ uint64, reply wire.HistoryReply) bool { return p.isSound(reply) },
		Enough: func(answers pageAnswers) bool { return slices.ContainsFunc(answers, isLead) },
	}
	result, err := round.Run(ctx, c.directory)
	if err != nil {
		return nil, nil, err
	}
	lead := result.Answers[slices.IndexFunc(result.Answers, isLead)]
	digest, same := lead.Body.Hash(), 0
	for _, a := range result.Answers {
		if a.Body.Digest == digest {
			same++
		}
	}
	if same >= result.Config.Majority() {
		result.Answers = pageAnswers{lead}
		return c.join(ctx, p, result)
	}
	round.Everyone = true
	var reach *record.NameStamp
	if p.request.Sparse {
		if result, err = round.Run(ctx, c.directory); err != nil {
			return nil, nil, err
		}
		if round.Body.Only, reach = p.nominated(result.Answers); len(round.Body.Only) == 0 {
			return nil, reach, nil
		}
	}
	// A seat that has missed a name's latest write would leave the name out, and it may alone have an earlier version.
	round.Body.ChangedAfter = 0
	if result, err = c.askAllSeats(ctx, p, round); err != nil {
		return nil, nil, err
	}
	if end := reachOf(result.Answers); reach != nil && (end == nil || reach.Compare(*end) < 0) {
		result.Answers[0].Body.Through = reach
	}
	return c.join(ctx, p, result)
}

// nominated returns the names that any of the answers lists, and how far those are all that have changed.
func (p *page) nominated(answers pageAnswers) (names []Name, reach *record.NameStamp) {
	reach = reachOf(answers)
	for _, a := range answers {
		for _, v := range a.Body.Versions {
			if entry := p.checked[string(v.Body)].Record.Entry; reach == nil || compareNames(entry.Name, reach.Name) <= 0 {
				names = append(names, entry.Name)
			}
		}
	}
	slices.SortFunc(names, compareNames)
	if names = slices.Compact(names); len(names) > wire.MaxNominated {
		names = names[:wire.MaxNominated]
		reach = &record.NameStamp{Name: names[len(names)-1]}
	}
	return names, reach
}

func isLead(a quorum.Answer[wire.HistoryReply]) bool { return a.Lead }

// isSound reports whether a reply moves on, and has only signed records of the bucket.
func (p *page) isSound(reply wire.HistoryReply) bool {
	if reply.Through != nil && reply.Through.Compare(p.request.After) <= 0 {
		return false
	}
	for _, v := range reply.Versions {
		if _, known := p.checked[string(v.Body)]; known {
			continue
		}
		claimed, _ := record.Decode(v.Body) // Verify fails if this does
		entry := claimed.Record.Entry
		key := record.Key{Bucket: p.request.Bucket.ID(), Name: entry.Name}
		signed, err := record.Verify(record.Item{Key: key, Stamp: entry.Stamp, Body: v.Body})
		if err != nil || signed.Understood() != nil {
			return false
		}
		p.checked[string(v.Body)] = signed
	}
	return true
}

// join returns the versions that any of the answers has, as far as all of them reach.
func (c *Client) join(
	ctx context.Context, p *page, result quorum.Result[wire.HistoryReply],
) (versions []Version, through *record.NameStamp, err error) {
	through = reachOf(result.Answers)
	joined := map[string]Version{}
	holders := map[record.NameStamp]int{} // that have it as current
	for _, a := range result.Answers {
		for _, listed := range a.Body.Versions {
			v := versionOf(p.checked[string(listed.Body)], listed.Since, result.Config)
			if !p.covers(v.place(), through) {
				continue
			}
			if listed.Since == (Since{}) {
				holders[v.place()]++
			}
			if earlier, met := joined[string(listed.Body)]; !met || earlier.Since.Compare(v.Since) < 0 {
				joined[string(listed.Body)] = v
			}
		}
	}
	versions = slices.SortedFunc(maps.Values(joined), func(a, b Version) int { return a.place().Compare(b.place()) })
	return versions, through, c.markCurrent(ctx, p.request.Bucket, versions, holders, len(result.Answers))
}

// reachOf is how far all the answers reach, or nil if that is to the end.
func reachOf(answers pageAnswers) (through *record.NameStamp) {
	for _, a := range answers {
		if end := a.Body.Through; end != nil && (through == nil || end.Compare(*through) < 0) {
			through = end
		}
	}
	return through
}

func (p *page) covers(v record.NameStamp, through *record.NameStamp) bool {
	if last := p.request.Last; last != nil && compareNames(v.Name, *last) > 0 {
		return false
	}
	return v.Compare(p.request.After) > 0 && (through == nil || v.Compare(*through) <= 0)
}

func versionOf(signed record.Signed, since Since, epoch seat.Config) Version {
	now := seat.Passed(epoch.Generation)
	v := Version{Record: signed.Record, Writer: signed.Writer, Since: since, Generation: epoch.Generation}
	v.Age = now - min(now, seat.Passed(signed.Generation))
	if last := seat.Passed(since.Generation) + Retention; since != (Since{}) && last > now {
		v.Left = last - now
	}
	return v
}

// markCurrent marks the newest version of each name that is current. If the seats differ, a read decides. That also
// stores it on a majority, so an undo that was cut off does not count a write as done which could still be lost.
func (c *Client) markCurrent(
	ctx context.Context, bucket Bucket, versions []Version, holders map[record.NameStamp]int, answers int,
) error {
	var marked Name
	for i, v := range versions {
		at := v.place()
		if holders[at] == 0 || at.Name == marked {
			continue
		}
		if holders[at] < answers {
			found, _, err := c.read(ctx, bucket, at.Name, nil)
			if err != nil {
				return err
			}
			if found.Record.Entry.Stamp.Compare(at.Stamp) < 0 {
				continue
			}
		}
		versions[i].Current = true
		marked = at.Name
	}
	return nil
}

// Cut implements Past.
func (c *Client) Cut(ctx context.Context, bucket Bucket) (Since, error) {
	round := quorum.Round[wire.CutRequest, struct{}]{
		Method: wire.Cut, Partition: bucket.Partition(), Write: true, Body: wire.CutRequest{Bucket: bucket},
	}
	present, err := round.Run(ctx, c.directory)
	if err != nil {
		return Since{}, err
	}
	round.Body.Epoch = present.Config.Epoch
	_, err = round.Run(ctx, c.directory)
	return Since{Generation: present.Config.Generation, Epoch: present.Config.Epoch}, err
}

// DropPast implements Past.
func (c *Client) DropPast(ctx context.Context, bucket Bucket, leave Forget) error {
	if !leave.SignedBy(c.roster.Current().Recovery(bucket.Owner), bucket.ID()) {
		return fmt.Errorf("%w: that takes the recovery phrase of the bucket's owner", ErrDenied)
	}
	next := func(reserved Reservation) (Record, uint64, error) {
		return leave.Record(reserved.Stamp), reserved.Generation, nil
	}
	_, err := c.Update(ctx, bucket, record.ForgetName, Edit{Next: next})
	return err
}

// Dropped implements Past.
func (c *Client) Dropped(ctx context.Context, bucket Bucket) (Since, error) {
	found, _, err := c.read(ctx, bucket, record.ForgetName, nil)
	return record.Forgotten(found.Record, c.roster.Current().Recovery(bucket.Owner), bucket.ID()), err
}
