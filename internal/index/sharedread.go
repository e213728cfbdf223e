package index

// A call costs a seat far more than a lookup does. So the reads of one bucket that come close together share a round. The
// longer the seats take, the more share each, and so a crowd cannot bury them in calls.
//
// A round begins only after all its reads have, and each read judges the answers for its own name, as if it had been alone.

import (
	"context"
	"math/rand/v2"
	"slices"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// sharedLeads is how many of the nearest seats take turns to send the records.
const sharedLeads = 5

type readRound = quorum.Round[wire.GetRequest, wire.GetReply]

// sharedRead is one name in a shared round.
type sharedRead struct {
	asked  record.NameStamp
	result quorum.Result[wire.GetReply]
	err    error
}

// runShared is round.Run, except that a read's first round may be shared.
func (c *Client) runShared(ctx context.Context, round readRound) (quorum.Result[wire.GetReply], error) {
	if round.Everyone || !round.Policy.IsZero() {
		return round.Run(ctx, c.directory)
	}
	wait := c.directory.NextRead(round.Partition)
	if wait == 0 {
		return round.Run(ctx, c.directory)
	}
	q := round.Body
	read := &sharedRead{asked: record.NameStamp{Name: q.Name, Stamp: q.Have}}
	work := func(ctx context.Context, reads []*sharedRead) { c.readTogether(ctx, q.Bucket, reads) }
	err := c.reads.join(ctx, q.Bucket, read, job[*sharedRead]{most: wire.MaxBatch, wait: wait, work: work})
	if err != nil {
		return quorum.Result[wire.GetReply]{}, err
	}
	for _, a := range read.result.Answers {
		round.Early(a.Body)
	}
	if read.err == nil && !round.Enough(read.result.Answers) { // its record is large, or the lead does not have it yet
		return round.Run(ctx, c.directory)
	}
	return read.result, read.err
}

func (c *Client) readTogether(ctx context.Context, bucket Bucket, reads []*sharedRead) {
	q := wire.GetManyRequest{Bucket: bucket}
	for _, read := range reads {
		q.Names = append(q.Names, read.asked)
	}
	isLead := func(a quorum.Answer[[]wire.GetReply]) bool { return a.Lead }
	isKnown := func(reply wire.GetReply, asked record.NameStamp) bool { return reply.Stamp.Compare(asked.Stamp) <= 0 }
	hasNews := func(a quorum.Answer[[]wire.GetReply]) bool { return !slices.EqualFunc(a.Body, q.Names, isKnown) }
	all, err := quorum.Round[wire.GetManyRequest, []wire.GetReply]{
		Method: wire.GetMany, Partition: bucket.Partition(), Body: q, Spread: rand.N(sharedLeads),
		Valid: func(_ identity.Key, _ uint64, replies []wire.GetReply) bool { return len(replies) == len(reads) },
		Enough: func(answers []quorum.Answer[[]wire.GetReply]) bool {
			return slices.ContainsFunc(answers, isLead) || !slices.ContainsFunc(answers, hasNews)
		},
	}.Run(ctx, c.directory)
	for i, read := range reads {
		read.err = err
		read.result = quorum.Result[wire.GetReply]{Config: all.Config, Chain: all.Chain, Policy: all.Policy, Floor: all.Floor}
		for _, a := range all.Answers {
			read.result.Answers = append(read.result.Answers, quorum.Answer[wire.GetReply]{Seat: a.Seat, Body: a.Body[i]})
		}
	}
}
