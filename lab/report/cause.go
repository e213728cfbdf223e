package report

import (
	"errors"
	"net/http"
	"strings"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/lab/load"
)

// Causes of a miss that do not come from an error's message.
const (
	LateHeader = "late_first_byte" // a read whose header alone missed the deadline
	Late       = "late"
	Unfinished = "unfinished"
	Wrong      = "wrong_answer"
	Cut        = "body_cut" // the header came, and then the connection failed
	Connection = "connection"
	SlowDown   = "slow_down"
	OtherError = "other_error"
	NotSent    = "not_sent"
)

// refusals are recognised by the product's own words, which reach the client in the error's message.
var refusals = []struct {
	err   error
	cause string
}{
	{block.ErrAsleep, "copies_asleep"},
	{block.ErrNotFoundYet, "copies_asleep"},
	{index.ErrNoQuorum, "no_index_quorum"},
	{errors.New("this bucket's index are reachable"), "no_index_quorum"}, // as the baselines' release puts it
	{block.ErrNoVolume, "no_volume"},
	{block.ErrMissing, "block_missing"},
	{block.ErrBusy, "holders_busy"},
	{block.ErrFull, "no_space"},
	{block.ErrQuota, "no_space"},
	{index.ErrQuota, "no_space"},
}

// failure returns why r has no answer, or "" if it has one.
func failure(r *load.Record) string {
	switch r.Outcome {
	case load.Answered:
		return ""
	case load.Wrong:
		return Wrong
	case load.Unfinished, load.Skipped:
		return Unfinished
	case load.Broken:
		if r.Seen {
			return Cut
		}
		return Connection
	case load.Refused:
	}
	for _, known := range refusals {
		reason, _, _ := strings.Cut(known.err.Error(), ". ") // the advice that follows differs between releases
		if strings.Contains(r.Message, reason) {
			return known.cause
		}
	}
	if r.Code == "SlowDown" || r.Status == http.StatusTooManyRequests {
		return SlowDown
	}
	return OtherError
}
