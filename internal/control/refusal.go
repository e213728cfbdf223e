package control

import (
	"errors"
	"net/http"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/files"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/seal"
)

// plainHeader has a refusal in the words of the page, where those differ from its body's.
const plainHeader = "Plain-Words"

const tooFewAwake = "too few laptops answer just now. Check that you are online, or try again in the morning"

type meaning struct {
	cause  error
	status int
	plain  string
}

// meanings has outages before absences, so that a failure to find out is never reported as one.
// Before both come the refusals that no waiting mends. Only a 503 with plain words may be waited out.
var meanings = []meaning{
	{
		bucket.ErrUnconfirmed, 409,
		"this bucket takes no files until its owner has confirmed its guests, with Change my keys under Devices. " +
			"A group's manager does that with Renew keys, under Members",
	},
	{files.ErrAltered, 409, files.ErrAltered.Error()},
	{bucket.ErrRenamesLater, 409, bucket.ErrRenamesLater.Error()},
	{object.ErrTilesLater, 409, object.ErrTilesLater.Error()},
	{bucket.ErrListsLater, 409, bucket.ErrListsLater.Error()},
	{bucket.ErrLeaked, 503, ""},
	{bucket.ErrChangedMeanwhile, 503, ""},
	{bucket.ErrGuestMovedOn, 503, ""},
	{bucket.ErrUnrestored, 503, ""},
	{era.ErrLacking, 503, ""},
	{era.ErrLackingOfGroup, 503, ""},
	{index.ErrWentBack, 503, ""},
	{index.ErrPartlyRefused, 503, ""},
	{record.ErrNewer, 503, ""},
	{seal.ErrLaterFormat, 503, ""},
	{
		block.ErrNotFoundYet, 503,
		"the laptops that should hold this are asleep, and no other copy has been found yet. Try again, or wait until they wake, usually in the morning",
	},
	{
		block.ErrAsleep, 503,
		"the laptops that hold this are asleep. It must wait until they wake, usually in the morning",
	},
	{block.ErrMissing, 503, "no laptop that is awake has all of this. Try again in the morning"},
	{object.ErrOverloaded, 503, "the laptops are busy. Try again in a moment"},
	{admit.ErrCrowded, 503, "this computer is busy with other requests. Try again in a moment"},
	{admit.ErrSlept, 503, "this computer went to sleep meanwhile. Try again"},
	{admit.ErrOverdue, 503, tooFewAwake},
	{object.ErrUnavailable, 503, tooFewAwake},
	{consent.ErrChanged, 409, ""},
	{object.ErrNoKey, 404, "that is no longer there"},
	{object.ErrNoBucket, 404, "there is no such bucket"},
	{object.ErrChanged, 410, "that file has been replaced. Open it again"},
	{bucket.ErrOwnerGone, 403, "this bucket's owner is no longer a member, so it can only be read, for some weeks"},
	{index.ErrDenied, 403, "you are not allowed to do that in this bucket"},
	{object.ErrDenied, 403, ""},
	{object.ErrNoSpace, 507, ""},
	{object.ErrBucketExists, 412, ""},
	{object.ErrNotEmpty, 412, ""},
	{files.ErrTaken, 412, ""},
	{files.ErrBadRequest, 400, ""},
}

func meaningOf(err error) meaning {
	refusal, isRefusal := errors.AsType[*Error](err)
	if isRefusal {
		return meaning{status: refusal.Status}
	}
	for _, m := range meanings {
		if errors.Is(err, m.cause) {
			return m
		}
	}
	return meaning{status: http.StatusServiceUnavailable}
}

func refuse(w http.ResponseWriter, err error) {
	m := meaningOf(err)
	if m.plain != "" {
		w.Header().Set(plainHeader, m.plain)
	}
	http.Error(w, err.Error(), m.status)
}

// blame tells a device that has been shut out why no laptop answers it. n may be nil.
func blame(n *node.Node, err error) error {
	if n == nil || err == nil || meaningOf(err).plain != tooFewAwake {
		return err
	}
	if self := n.Status.Self(); !self.Admitted && self.Trouble != "" {
		return &Error{Status: http.StatusServiceUnavailable, Message: self.Trouble}
	}
	return err
}
