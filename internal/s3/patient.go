package s3

import (
	"context"
	"encoding/xml"
	"maps"
	"net/http"
	"time"

	"keyroute.example/keyroute/internal/s3/refusal"
)

// keepAliveGap is the time between the spaces that keep a client waiting. It is longer than the store takes
// to refuse, so that a refusal still gets its own status.
const keepAliveGap = 20 * time.Second

// answerPatiently runs work that may take minutes, such as copying gigabytes over a home's line or joining
// 10,000 parts. As on S3, a slow one is answered with 200 and spaces, and then its result or an Error element.
// A client that may not look for an Error is left without the end of the document and of the answer.
// The headers that the work sets are sent only if the answer has not begun.
func (r *request) answerPatiently(ctx context.Context, work func(http.Header) (*document, error)) error {
	r.sayEncrypted()
	var d *document
	header := http.Header{}
	done := make(chan error, 1)
	go func() {
		var err error
		d, err = work(header)
		done <- err
	}()
	for {
		select {
		case <-time.After(keepAliveGap):
			r.keepAlive()
		case err := <-done:
			if r.answering {
				return r.endPatientAnswer(ctx, d, err)
			} else if err != nil {
				return err
			}
			maps.Copy(r.w.Header(), header)
			return r.ok(d)
		}
	}
}

func (r *request) keepAlive() {
	filler := " "
	if !r.answering {
		r.answering, filler = true, xml.Header
		r.w.Header().Set("Content-Type", "application/xml")
		confine(r.w.Header())
	}
	r.w.Pad(filler)
}

func (r *request) endPatientAnswer(ctx context.Context, d *document, failure error) error {
	if failure != nil {
		d = r.errorDocument(r.failureOf(ctx, failure))
	}
	// Amazon's SDKs read the Error, and some would take a broken answer for a success. Other clients read only the
	// status, or only as far as the document's end. None can be trusted to look for it after a batch delete.
	whole := failure == nil || r.x.Profile.ReadsLateErrors && r.op != "DeleteObjects"
	if whole {
		d.close(d.root)
	}
	if _, err := r.w.Write(d.buf[len(xml.Header):]); err != nil {
		return refusal.ClientGone
	}
	if failure == nil {
		return nil
	}
	if !whole {
		r.x.HangUp()
	}
	return reportedError{failure}
}
