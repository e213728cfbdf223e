package index

import (
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
)

// clocksWait is how long Skew waits for the other seats, once a majority have answered.
const clocksWait = time.Second

// clockName is reserved only so that the seats tell their times. No record is ever written under it.
var clockName = Name([]byte("the seats' times"))

// Skew is by how much at least the seats may date a write later or earlier than this device's clock would.
type Skew struct {
	Ahead, Behind time.Duration
	Spread        time.Duration // by which the seats differ from each other
}

// Skew implements Past.
func (c *Client) Skew(ctx context.Context, bucket Bucket) (Skew, error) {
	asked := c.family.config.Now()
	result, err := quorum.Round[wire.ReserveRequest, wire.ReserveReply]{
		Method: wire.Reserve, Partition: bucket.Partition(), Everyone: true,
		Body:   wire.ReserveRequest{Bucket: bucket, Name: clockName, Stamp: Stamp{Tie: record.NewTie()}},
		Enough: waitingFor(clocksWait, func([]quorum.Answer[wire.ReserveReply], int) bool { return false }),
	}.Run(ctx, c.directory)
	if err != nil {
		return Skew{}, err
	}
	answered := c.family.config.Now()
	var times []int64
	for _, a := range result.Answers {
		times = append(times, a.Body.Seen.Time)
	}
	slices.Sort(times)
	// Any majority can make a certificate, and its median misdates a write only if most of those are wrong.
	wrong := result.Config.Majority()/2 + 1
	ahead, behind := time.UnixMilli(times[len(times)-wrong]).Sub(answered), asked.Sub(time.UnixMilli(times[wrong-1]))
	spread := time.UnixMilli(slices.Max(times)).Sub(time.UnixMilli(times[0])) - answered.Sub(asked)
	return Skew{Ahead: max(ahead, 0), Behind: max(behind, 0), Spread: max(spread, 0)}, nil
}
