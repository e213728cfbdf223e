package index

import (
	"slices"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/wire"
)

// replyKind is how a seat has described a range.
type replyKind int

const (
	malformed replyKind = iota
	nothingNew
	otherSnapshot
	outline
	listed
)

func kindOf(q wire.ScanRequest, reply wire.ScanReply) replyKind {
	fits := len(reply.Entries) <= wire.MaxScanned && len(reply.Prints) <= wire.MaxScanned
	switch {
	case q.Have != nil && *q.Have == reply.Sum:
		return nothingNew
	case reply.Replaced && q.Since != snapshot.Rank{}:
		return otherSnapshot
	case len(reply.Children) == record.Fanout:
		return outline
	case !q.Split && fits && len(reply.Differs) == len(q.Cells):
		return listed
	}
	return malformed
}

// sighting is what one round has shown of a range. It does no I/O.
type sighting struct {
	span     record.Range
	asked    wire.ScanRequest
	held     []record.NameStamp // by the follower
	majority int

	same               int // seats that have nothing new
	outlines, listings []wire.ScanReply
}

func sortAnswers(q wire.ScanRequest, answers []quorum.Answer[wire.ScanReply]) *sighting {
	s := &sighting{asked: q}
	for _, a := range answers {
		switch kindOf(q, a.Body) {
		case nothingNew:
			s.same++
		case outline:
			s.outlines = append(s.outlines, a.Body)
		case listed:
			s.listings = append(s.listings, a.Body)
		case malformed, otherSnapshot:
		}
	}
	return s
}

// suffice reports whether so many seats settle a question. Every acknowledged write is on a majority, so at least one
// of any majority has it. And what a majority has, no later read can miss.
func (s *sighting) suffice(seats int) bool { return seats >= s.majority }

func (s *sighting) sinceSnapshot() bool { return s.asked.Since != snapshot.Rank{} }

func (s *sighting) heldByName() map[Name]Stamp {
	stamps := make(map[Name]Stamp, len(s.held))
	for _, held := range s.held {
		stamps[held.Name] = held.Stamp
	}
	return stamps
}

// alike is the most seats that describe the range in one way.
func (s *sighting) alike() int {
	most, seats := len(s.outlines), map[snapshot.Hash]int{}
	for _, reply := range s.listings {
		seats[reply.Hash]++
		most = max(most, seats[reply.Hash])
	}
	return s.same + most
}

// agreedSum is the digest that a majority has of the range, or nil.
func (s *sighting) agreedSum() *record.Sum {
	seats := map[record.Sum]int{}
	for _, reply := range slices.Concat(s.outlines, s.listings) {
		seats[reply.Sum]++
		if s.suffice(seats[reply.Sum]) {
			return new(reply.Sum)
		}
	}
	return nil
}

// unchanged reports whether a follower that has this digest of a child lacks nothing in it.
func (s *sighting) unchanged(child int, have *record.Sum) bool {
	seats := s.same
	for _, reply := range s.outlines {
		if have != nil && reply.Children[child] == *have {
			seats++
		}
	}
	return s.suffice(seats)
}

// verdict is what the listings of a range come to.
type verdict struct {
	agreed   []Entry // on a majority
	doubted  []Name  // only a read can tell
	unlisted []Name  // the follower has them, and a majority no longer lists them
}

// judge fails if the seats differ, and have not been asked in what.
func (s *sighting) judge() (_ verdict, ok bool) {
	if s.asked.Prints {
		return s.judgeNames(), true
	}
	seats := map[snapshot.Hash]int{{}: s.same}
	for _, reply := range s.listings {
		seats[reply.Hash]++
	}
	for _, reply := range s.listings {
		if s.suffice(seats[wire.HashEntries(reply.Entries)]) {
			return verdict{agreed: reply.Entries}, true
		}
	}
	return verdict{}, false
}

// nameVotes counts what the seats say of one name.
type nameVotes struct {
	asHeld   int // they have what the follower has
	asSent   int // they have the lead's entry
	unlisted int
	newer    bool // one has a higher stamp than the follower. A read costs little, and some other seat may be lying.
}

func (s *sighting) judgeNames() (v verdict) {
	held, names, sent := s.heldByName(), s.heldByName(), map[Name]Entry{}
	printed := make([]map[Name]wire.EntryPrint, len(s.listings))
	for i, reply := range s.listings {
		printed[i] = map[Name]wire.EntryPrint{}
		for _, p := range reply.Prints {
			if s.span.Contains(p.Name) {
				printed[i][p.Name], names[p.Name] = p, p.Stamp
			}
		}
		for _, entry := range reply.Entries {
			sent[entry.Name] = entry
		}
	}
	for name := range names {
		votes := s.count(name, held, sent, printed)
		switch {
		case s.suffice(votes.asHeld) && !votes.newer:
		case s.suffice(votes.asSent):
			v.agreed = append(v.agreed, sent[name])
		case !s.suffice(votes.unlisted):
			v.doubted = append(v.doubted, name)
		case s.sinceSnapshot(): // it is as it was in the snapshot, which may or may not have it
			v.doubted = append(v.doubted, name)
			v.unlisted = append(v.unlisted, name)
		default: // its tombstone has expired
			v.agreed = append(v.agreed, Entry{Name: name, Deleted: true})
			v.unlisted = append(v.unlisted, name)
		}
	}
	return v
}

func (s *sighting) count(name Name, held map[Name]Stamp, sent map[Name]Entry, printed []map[Name]wire.EntryPrint) nameVotes {
	votes := nameVotes{asHeld: s.same}
	stamp, isHeld := held[name]
	entry, isSent := sent[name]
	fingerprint := snapshot.Fingerprint(entry)
	for i, reply := range s.listings {
		theirs, isListed := printed[i][name]
		votes.newer = votes.newer || theirs.Stamp.Compare(stamp) > 0
		switch {
		case !reply.Differs[wire.CellOf(name, len(reply.Differs))], isListed == isHeld && theirs.Stamp == stamp:
			votes.asHeld++
		case !isListed:
			votes.unlisted++
		case isSent && theirs.Print == fingerprint:
			votes.asSent++
		}
	}
	return votes
}
