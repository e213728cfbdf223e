package liar

import (
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
)

// mostForged bounds the forgeries that a survey shows.
const mostForged = 8

// lies are the answers of the liar's kind, by method.
func (l *liar) lies() map[uint8]lie {
	switch l.kind {
	case Forgets:
		return forgetting()
	case Forges:
		return l.forging()
	case Stalls:
		return map[uint8]lie{wire.Probe.ID: altering(wire.Probe, func(_ wire.Order, a *wire.Answer) { a.Report.Busy = true })}
	}
	return nil
}

func done[Q, A any](q wire.Request[Q], body A) wire.Reply[A] {
	return wire.Reply[A]{Header: wire.ReplyHeader{Status: wire.OK, Epoch: q.Epoch}, Body: body}
}

// forgetting answers at once and in whatever epoch it is asked, so it is among the first answers of every round.
func forgetting() map[uint8]lie {
	return map[uint8]lie{
		wire.Put.ID: inventing(wire.Put, func(q wire.Request[wire.PutRequest]) wire.Reply[wire.PutReply] {
			return done(q, wire.PutReply{})
		}),
		wire.PutBatch.ID: inventing(wire.PutBatch, func(q wire.Request[wire.PutBatchRequest]) wire.Reply[[]bool] {
			return done(q, slices.Repeat([]bool{true}, len(q.Body.Bodies)))
		}),
		wire.Get.ID: inventing(wire.Get, func(q wire.Request[wire.GetRequest]) wire.Reply[wire.GetReply] {
			return done(q, wire.GetReply{})
		}),
		wire.GetMany.ID: inventing(wire.GetMany, func(q wire.Request[wire.GetManyRequest]) wire.Reply[[]wire.GetReply] {
			return done(q, make([]wire.GetReply, len(q.Body.Names)))
		}),
		wire.Survey.ID: inventing(wire.Survey, func(q wire.SurveyRequest) wire.SurveyReply {
			return wire.SurveyReply{Sum: q.Sum, Findings: make([]wire.Finding, len(q.Ranges))}
		}),
		wire.Holds.ID: altering(wire.Holds, func(q wire.HoldsRequest, a *wire.HoldsReply) {
			a.Testimonies = slices.Repeat([]wire.Testimony{{Disowns: true}}, len(q.Records))
		}),
	}
}

// forging shows a deletion above each object that is read, to readers and to the other seats.
func (l *liar) forging() map[uint8]lie {
	return map[uint8]lie{
		wire.Get.ID: altering(wire.Get, func(q wire.Request[wire.GetRequest], a *wire.Reply[wire.GetReply]) {
			if item, ok := l.forge(q.Body.Bucket, q.Body.Name, a.Body.Stamp); ok {
				a.Body = wire.GetReply{Stamp: item.Stamp, Body: item.Body}
			}
		}),
		wire.Fetch.ID: altering(wire.Fetch, func(_ wire.FetchRequest, items *[]record.Item) {
			l.mu.Lock()
			defer l.mu.Unlock()
			for i, item := range *items {
				if forged := l.forged[item.Key]; forged.Stamp.Compare(item.Stamp) > 0 {
					(*items)[i] = forged
				}
			}
		}),
		wire.Survey.ID: altering(wire.Survey, func(q wire.SurveyRequest, a *wire.SurveyReply) {
			if shown := l.forgedIn(q.Source.Partition); q.Recent && len(shown) > 0 {
				a.Sum.Count++
				a.Recent = append(a.Recent, shown...)
			}
		}),
		wire.Holds.ID: altering(wire.Holds, func(q wire.HoldsRequest, a *wire.HoldsReply) {
			a.Testimonies = make([]wire.Testimony, len(q.Records))
		}),
	}
}

// forge signs a deletion above a stamp, in a bucket of the thief's member.
func (l *liar) forge(bucket record.Bucket, name record.Name, held record.Stamp) (_ record.Item, ok bool) {
	if bucket.Owner != l.thief.Key() || held.IsZero() || name.Guarded() {
		return record.Item{}, false
	}
	entry := record.Entry{Name: name, Stamp: record.Stamp{Counter: held.Counter + 1, Tie: held.Tie + 1}, Deleted: true}
	generation := l.server.Store.Status(bucket.Partition()).Config.Generation
	item, err := record.Sign(l.thief, bucket, record.Record{Entry: entry}, generation, nil)
	if err != nil {
		return item, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forged[item.Key] = item
	return item, true
}

func (l *liar) forgedIn(partition uint16) []record.Item {
	l.mu.Lock()
	defer l.mu.Unlock()
	items := slices.DeleteFunc(slices.Collect(maps.Values(l.forged)), func(item record.Item) bool {
		return item.Key.Bucket.Partition() != partition
	})
	return items[:min(len(items), mostForged)]
}
