package api

import (
	"context"
	"errors"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/quota"
	"keyroute.example/keyroute/internal/roster/statement"
)

// SetQuota votes to change what each member may store. That takes the keepers of most homes.
var SetQuota = action("/v1/quota", control.Everything, admitted((*desk).planQuota), vote[QuotaPlan])

// QuotaRequest gives one of its fields.
type QuotaRequest struct {
	Bytes     int64 `json:"bytes,omitempty"`
	Automatic bool  `json:"automatic,omitempty"` // follow the cooperative's size
}

// QuotaPlan is a vote on the quota, with the figures to judge it by.
type QuotaPlan struct {
	Ballots
	From int64 `json:"from"`
	// Share is what the laptops offer room for, if every member stores the same.
	Share int64 `json:"share"`
}

func (d *desk) planQuota(_ context.Context, q QuotaRequest) (plan QuotaPlan, err error) {
	s := d.state
	switch {
	case q.Automatic && q.Bytes != 0:
		return plan, errors.New("a quota is either a size or automatic")
	case !q.Automatic && (q.Bytes < MinCapacity || q.Bytes > statement.MaxQuota):
		return plan, errors.New("a quota is from 1 MB to 100 TB")
	case q.Automatic && !s.QuotaIsFixed(), s.QuotaIsFixed() && q.Bytes == s.Quota():
		return plan, errors.New("that is the quota already")
	}
	plan.From = s.Quota()
	plan.Share = quota.Room(s.Hosts()) / max(s.MemberCount(), 1)
	plan.Ballots, err = d.ballots(statement.For, s.ProposeQuota(q.Bytes))
	return plan, err
}
