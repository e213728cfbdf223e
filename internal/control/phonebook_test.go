package control

import (
	"context"
	"net/http"
	"testing"
)

func TestARevocationAsTheNodeStopsKeepsTheOtherPhones(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	lost := &phone{pairing: pairing{Name: "lost"}, used: true}
	all := phones{added: []*phone{lost, {pairing: pairing{Name: "kept"}, used: true}}}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	all.added[0].server = &Server{http: new(http.Server)}
	all.added[1].server = &Server{http: new(http.Server)}
	all.serve(stopped, Site{Dir: dir})

	if err := all.revoke(dir, func(p *phone) bool { return p == lost }); err != nil {
		t.Fatal(err)
	}
	var next phones
	if err := next.load(dir); err != nil || len(next.added) != 1 || next.added[0].Name != "kept" {
		t.Errorf("the next start finds %d phones: %v", len(next.added), err)
	}
}
