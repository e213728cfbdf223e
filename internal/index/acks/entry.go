// Package acks keeps a device's book of what seats have acknowledged to it. No disk can show that it has not been put
// back from an image, but a device that was told how far the disk had got can. See seat.Leap.
//
// Each answer of a seat names its last commit in that partition. The device notes the highest from each seat of the latest
// epoch, and syncs that before it uses the answer. Earlier epochs need no notes, as an epoch starts with all their writes.
package acks

import (
	"slices"

	"keyroute.example/keyroute/internal/index/seat"
)

// Entry is what a device has noted of one partition. The zero value is that of one which has never used it.
type Entry struct {
	Epoch   uint64    `cbor:"1,keyasint,omitzero"` // the latest that has answered it, or that it has confirmed
	Runs    seat.Boot `cbor:"2,keyasint,omitzero"` // that epoch's fingerprint
	Commits []uint64  `cbor:"3,keyasint,omitzero"` // by seat
	// Blind is the last epoch in which writes may have gone unnoted. It is seat.Whole if that may be any.
	Blind uint64 `cbor:"4,keyasint,omitzero"`
	// Agreed names the open leaps that it has confirmed. It uses no branch that lacks a leap as late as Promised.
	Agreed   []uint64 `cbor:"5,keyasint,omitzero"`
	Promised uint64   `cbor:"6,keyasint,omitzero"`
	// Era is that of its member's keys, which it already had in the epoch EraFrom. A device that was revoked before that
	// era has written in no later epoch.
	Era     int    `cbor:"7,keyasint,omitzero"`
	EraFrom uint64 `cbor:"8,keyasint,omitzero"`
}

// Confirms reports whether a leap has left none of the device's writes out.
func (e Entry) Confirms(leap seat.Leap) bool {
	switch {
	case slices.Contains(e.Agreed, leap.To):
		return true
	case e.Blind >= leap.From, e.Epoch > leap.From:
		return false
	case e.Epoch == 0:
		return true
	case len(leap.Reached) == 0:
		return false
	case e.Epoch < leap.From:
		return true
	case e.Runs != leap.Runs || len(e.Commits) > len(leap.Reached):
		return false
	}
	// A write was acknowledged by most of the seats. It can be missing only if each of those is short of its commit.
	short := 0
	for place, commit := range e.Commits {
		if commit > leap.Reached[place] {
			short++
		}
	}
	return 2*short <= len(leap.Reached)
}

// ConfirmsAll is Confirms for each open leap of an epoch that the device may use.
func (e Entry) ConfirmsAll(leaps seat.Leaps) bool {
	return e.allows(leaps) && !slices.ContainsFunc(leaps.Open, func(leap seat.Leap) bool { return !e.Confirms(leap) })
}

func (e Entry) allows(leaps seat.Leaps) bool { return leaps.Last >= e.Promised }

// enter moves on to an epoch, whose notes replace those of earlier ones. A leap that the device cannot confirm now must
// stay so without them.
func (e Entry) enter(epoch seat.Config) Entry {
	if epoch.Epoch < e.Epoch || epoch.Epoch == e.Epoch && epoch.Fingerprint() == e.Runs {
		return e
	}
	next := e
	next.Epoch, next.Runs, next.Commits = epoch.Epoch, epoch.Fingerprint(), nil
	next.Agreed, next.Promised = nil, epoch.Leaps.Last
	for _, leap := range epoch.Leaps.Open {
		if e.Confirms(leap) {
			next.Agreed = append(next.Agreed, leap.To)
		}
	}
	if e.Blind == seat.Whole || epoch.Epoch == e.Epoch {
		next.Blind = epoch.Epoch
	}
	return next
}

// note takes the commits that an epoch's seats have named, by seat, and the member's era.
func (e Entry) note(epoch seat.Config, commits []uint64, era int) Entry {
	e = e.enter(epoch)
	if epoch.Epoch < e.Epoch { // the answer is late, and a later epoch has started with its writes
		return e
	}
	highest := slices.Clone(commits)
	for place, commit := range e.Commits {
		highest[place] = max(highest[place], commit)
	}
	e.Commits = highest
	if era != e.Era {
		e.Era, e.EraFrom = era, epoch.Epoch
	}
	return e
}
