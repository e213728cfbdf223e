package s3

import (
	"net/http"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/s3/conn"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// Absent answers every request with 503, in place of a node that is not running. It keeps no connection, so that the
// client's next try can reach the node.
func Absent() http.Handler {
	door := conn.Door{Queue: admit.NewQueue()}
	return http.HandlerFunc(func(w http.ResponseWriter, hr *http.Request) {
		w.Header().Set("Connection", "close")
		_, x := door.Begin(w, hr)
		defer x.End()
		r := &request{Request: hr, x: x, w: x.Answer}
		r.refuse(refusal.Overdue.Because("this device's node is stopped or restarting"))
	})
}
