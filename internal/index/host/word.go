package host

import (
	"cmp"

	"keyroute.example/keyroute/internal/index/local"
)

// Resume has this run count as live, on its keeper's word that the disk is no old one. Word says what to ask them.
func (s *Server) Resume() (local.Word, error) { return s.seats.resume() }

// Word is Server.Word for all.
func (x *Indexes) Word() (local.Word, error) { return x.words((*Server).Word) }

// Resume is Server.Resume for all.
func (x *Indexes) Resume() (local.Word, error) { return x.words((*Server).Resume) }

// words fails only if no index takes the word. One that was stuck when the disk was replaced refuses it for good.
func (x *Indexes) words(of func(*Server) (local.Word, error)) (all local.Word, refusal error) {
	for _, s := range x.All() {
		word, err := of(s)
		refusal = cmp.Or(refusal, err)
		if word.Seats > 0 && (all.Seats == 0 || word.Since.Before(all.Since)) {
			all.Since = word.Since
		}
		all.Seats += word.Seats
	}
	if all.Seats > 0 {
		return all, nil
	}
	return all, refusal
}
