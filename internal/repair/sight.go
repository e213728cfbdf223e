package repair

import (
	"errors"
	"fmt"
	"time"
)

// sightPatience is how long a report waits for the disk. A host that took much longer would pass for asleep.
const sightPatience = time.Second

var errSlowDisk = errors.New("its disk is slow to answer")

// sight is how far a host's account of its blocks is complete. What a disk cannot show may still be on it.
type sight uint8

const (
	whole  sight = iota
	flawed       // it leaves out files that are damaged, or could not be read
	blind        // the disk is sick, missing or half listed, so it may leave out anything
)

// blindness says why this host may have blocks that it does not know of.
func (s *Service) blindness() error {
	if err := s.trustDisk(); err != nil {
		return err
	}
	return s.stock.failure()
}

// sight also says why it is not whole. An admitted host mends its flaws, but a removed one cannot.
func (s *Service) sight() (sight, error) {
	if err := s.blindness(); err != nil {
		return blind, err
	}
	if bad := len(s.stock.damage()) + len(s.cfg.Store.Unlisted()); bad > 0 && s.outlook().removed(s.self) {
		return flawed, fmt.Errorf("%d of its blocks are damaged or cannot be read", bad)
	}
	return whole, nil
}

// Unseen says why this host may have blocks that it cannot show. It is nil if there are none.
func (s *Service) Unseen() error {
	select {
	case r := <-s.looking.DoChan("", func() (any, error) { return s.sight() }):
		return r.Err
	case <-time.After(sightPatience):
	}
	if s.outlook().removed(s.self) { // it may be wiped on this answer
		return errSlowDisk
	}
	return nil
}

// Blind reports whether this host may have a block although it finds no file.
func (s *Service) Blind() bool { return s.blindness() != nil }
