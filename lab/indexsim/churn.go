package indexsim

import (
	"slices"

	"keyroute.example/keyroute/internal/index/indextest"
)

// mostDismissals bounds the homes that one run replaces.
const mostDismissals = 8

// churn is the further faults of that twist.
var churn = []fault{
	{"crash", func(_ *weather, h *indextest.Host) func() { h.Crash(); return resume(h) }},
	{"old disk with no reboot", func(w *weather, _ *indextest.Host) func() { w.rollBack(); return resume(w.victim) }},
	{"revocation", func(w *weather, h *indextest.Host) func() { return w.replace(h) }},
	{"every seat revoked", func(w *weather, _ *indextest.Host) func() { return w.replace(w.Seats()...) }},
}

func resume(h *indextest.Host) func() {
	return func() {
		if h.Server == nil {
			h.Resume()
		}
	}
}

// replace removes laptops, which go on running, and returns what admits as many new homes.
func (w *weather) replace(hosts ...*indextest.Host) func() {
	if hosts = slices.DeleteFunc(hosts, w.removed); len(w.dismissed)+len(hosts) > mostDismissals {
		return nil
	}
	w.Dismiss(hosts...)
	w.dismissed = append(w.dismissed, hosts...)
	return func() { w.Grow(len(hosts)) }
}

func (w *weather) removed(h *indextest.Host) bool { return slices.Contains(w.dismissed, h) }

// settled reports whether the seats agree, and are all admitted.
func (w *weather) settled() bool { return w.Converged() && !slices.ContainsFunc(w.Seats(), w.removed) }
