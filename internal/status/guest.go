package status

// A guest depends on each owner who shares a bucket with them, and cannot see what that owner does.

import (
	"context"
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/mesh/identity"
)

// checkOwners looks for shared buckets whose owner has gone, or which wait for their owner.
func (s *Service) checkOwners(ctx context.Context, state *ledger.State) {
	ctx, cancel := context.WithTimeout(ctx, sampleWait)
	defer cancel()
	buckets, err := s.cfg.Objects.Buckets(ctx)
	if err != nil {
		s.noteUnknown(AbsentOwner)
		return
	}
	s.noteAll(AbsentOwner, judgeOwners(buckets, state))
}

// owners is the part of the roster that judgeOwners needs.
type owners interface {
	Name(member identity.Key) string
	GuestWeeksLeft(owner identity.Key) int
}

// lastWeeks is when the time to copy a bucket becomes trouble, of which the member is reminded weekly.
const lastWeeks = 4

func judgeOwners(buckets []object.Bucket, state owners) (needs Needs) {
	for _, b := range buckets {
		owner := state.Name(b.Owner)
		switch {
		case !b.Shared:
		case b.Unseen:
			needs.Unknown = []Kind{AbsentOwner}
		case b.OwnerGone && b.Rights == bucket.MayRead:
			weeks := state.GuestWeeksLeft(b.Owner)
			answer := Answer{Notice, fmt.Sprintf("%s is no longer a member, so nothing in %s can be added or deleted. "+
				"You can read it for about %s more. Copy what you want to keep, your own files too. "+
				"They no longer take your quota.", owner, b.Name, plural(weeks, "week"))}
			if weeks <= lastWeeks {
				answer.Level = Trouble
			}
			needs.add(AbsentOwner, "The owner of a shared bucket has gone", answer, b.Name+" ends")
		case b.OwnerGone && state.GuestWeeksLeft(b.Owner) == 0:
			text := fmt.Sprintf("%s is no longer a member, and the time to read %s has ended. It opens again only if "+
				"they are readmitted. Remove it on your page, or with `aws s3 rb`.", owner, b.Name)
			needs.add(AbsentOwner, "A shared bucket has closed", Answer{Notice, text}, b.Name+" has ended")
		case b.Frozen != nil:
			text := fmt.Sprintf("Nothing can be written to %s until its owner, %s, %s. You can still read it. "+
				"If they will not come back, copy its files to a new bucket.", b.Name, owner, awaitedOf(b.Frozen))
			needs.add(AbsentOwner, "A shared bucket waits for its owner", Answer{Notice, text}, b.Name+" waits")
		}
	}
	return needs
}

// awaitedOf says what an owner must do before a bucket takes writes again.
func awaitedOf(why error) string {
	switch {
	case errors.Is(why, bucket.ErrGuestMovedOn):
		return "runs Keyroute on one of their computers, since a member has gone or changed their keys"
	case errors.Is(why, bucket.ErrUnconfirmed), errors.Is(why, bucket.ErrLeaked):
		return "runs `keyroute device rekey` and confirms the guests"
	}
	return "mends it (" + why.Error() + ")"
}
