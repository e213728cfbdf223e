package control

import (
	"errors"
	"net/http"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/files"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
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
var meanings = []meaning{
	{
		block.ErrAsleep, 503,
		"the laptops that hold this are asleep. It must wait until they wake, usually in the morning",
	},
	{block.ErrMissing, 503, "no laptop that is awake has all of this. Try again in the morning"},
	{object.ErrOverloaded, 503, "the laptops are busy. Try again in a moment"},
	{admit.ErrSlept, 503, "this computer went to sleep meanwhile. Try again"},
	{admit.ErrOverdue, 503, tooFewAwake},
	{object.ErrUnavailable, 503, tooFewAwake},
	{consent.ErrChanged, 409, ""},
	{object.ErrNoKey, 404, "that is no longer there"},
	{object.ErrNoBucket, 404, "there is no such bucket"},
	{object.ErrChanged, 410, "that file has been replaced. Open it again"},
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
