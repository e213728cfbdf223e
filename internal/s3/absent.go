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
	return refusingAll(refusal.Overdue.Because("this device's node is stopped or restarting"))
}

// OnlyTLS answers a client that says http:// to a gateway which serves no such client. A closed connection would name no
// cause, and the aws cli would report success.
func OnlyTLS() http.Handler {
	return refusingAll(refusal.InvalidRequest.Because("this gateway serves only HTTPS, because of its settings or because " +
		"other people have accounts on its machine. Run `keyroute settings`, and apply that to this program"))
}

func refusingAll(e *refusal.Error) http.Handler {
	door := conn.Door{Queue: admit.NewQueue()}
	return http.HandlerFunc(func(w http.ResponseWriter, hr *http.Request) {
		w.Header().Set("Connection", "close")
		_, x := door.Begin(w, hr)
		defer x.End()
		r := &request{Request: hr, x: x, w: x.Answer}
		r.refuse(e)
	})
}
