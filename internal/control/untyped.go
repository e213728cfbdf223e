package control

import (
	"encoding/json"
	"net/http"
	"strings"

	"keyroute.example/keyroute/internal/node"
)

// These serve the routes that have no declaration yet, to the owner alone.

func handle(pattern string, handler func(*node.Node, http.ResponseWriter, *http.Request)) {
	method, path, _ := strings.Cut(pattern, " ")
	stream(method, path, Everything, handler)
}

func handleJSON[Reply any](pattern string, answer func(*node.Node, *http.Request) (Reply, error)) {
	handle(pattern, func(n *node.Node, w http.ResponseWriter, r *http.Request) {
		reply, err := answer(n, r)
		if err != nil {
			refuse(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(reply) // the caller has gone
	})
}

func handlePost[Request, Reply any](path string, answer nodeAnswer[Request, Reply]) {
	post(path, Everything, answer)
}
