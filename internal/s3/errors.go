package s3

import (
	"net/http"

	"keyroute.example/keyroute/internal/s3/refusal"
)

// errHalfClosed is for a client that seems to have gone, in case it still listens.
var errHalfClosed = refusal.Overdue.Because("the client closed its side of the connection, and may have given up: " +
	"keep it open until the answer")

var errOutdated = refusal.Overdue.Because("a later attempt at this request has come, so this one is dropped")

// reportedError is a failure that the body of a 200 answer has already told the client about.
type reportedError struct{ error }

func (e reportedError) Unwrap() error { return e.error }

func (r *request) errorDocument(e *refusal.Error) *document {
	d := newBareDocument("Error")
	d.text("Code", e.Code)
	if r.op == "ListBuckets" && r.bucket != "" { // most clients show only the message
		d.text("Message", e.Message+" (bucket "+r.bucket+")")
	} else {
		d.text("Message", e.Message)
	}
	for _, subject := range [][2]string{{"BucketName", r.bucket}, {"Key", r.key}} {
		if name := subject[1]; name != "" && fitsXML(name) {
			d.text(subject[0], name)
		}
	}
	d.text("Resource", r.URL.EscapedPath())
	d.text("RequestId", r.w.Header().Get(requestID))
	return d
}

func (r *request) refuse(e *refusal.Error) {
	if e == refusal.ClientGone {
		e = errHalfClosed
	}
	if r.Method == http.MethodHead { // which has no body to name the cause in
		r.w.Header().Set("X-Amz-Error-Code", e.Code)
		r.w.Header().Set("X-Amz-Error-Message", e.Message)
	}
	d := r.errorDocument(e)
	r.describe(d)
	r.x.Refuse(e.Status, d.buf)
	documents.Put(d)
}
