package rescue

import (
	"strings"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/format"
	"keyroute.example/keyroute/internal/roster"
)

// witnesses is how many homes' word is enough for a doubted record. One may be helping a thief.
const witnesses = 2

// judge says what the versions in one file amount to.
type judge struct {
	*file
	roster      roster.View
	homes       int  // that have shown a copy of the bucket
	withDoubted bool // the owner has said to set nothing apart
	policy      index.Record
}

// opened is a version in the clear.
type opened struct {
	version
	format.Content
	unconfirmed bool // it is doubted, and fewer than witnesses homes have it
	apart       bool // and so it does not count
	ended       bool // it is from before its bucket was last deleted
}

func (o opened) counts() bool { return !o.apart && !o.ended }

// objectKey returns the key, if the version is an object's.
func (o opened) objectKey() (key string, isObject bool) {
	return strings.CutPrefix(o.Summary.Name, format.KindObject)
}

func (s *Service) judgeOf(f *file, withDoubted bool) (*judge, error) {
	a, err := f.about()
	return &judge{file: f, roster: s.Roster.Current(), homes: len(a.Homes), withDoubted: withDoubted}, err
}

// doubts reports whether somebody who may no longer write can have signed a version. A former guest keeps their
// permit, and a revoked device its member's key. Only a remaining device's countersignature rules that out.
func (j *judge) doubts(v version) bool {
	if v.Permit != nil && !index.Allows(j.policy.Grants, v.Writer, true) {
		return true
	}
	if !j.roster.Exposed(v.Writer) {
		return false
	}
	device, admitted := j.roster.Device(v.item.Device())
	return !admitted || device.IsHost() || device.Member != v.Writer
}

// weigh sets a doubted version apart if too few homes have it. Every true write from before a revocation is doubted
// too, so doubt alone would empty the bucket. And where only one home has a copy left, there is only its word to take.
func (j *judge) weigh(v version) opened {
	o := opened{version: v, ended: v.Record.Ended(j.policy.Floor)}
	o.unconfirmed = v.homes < witnesses && j.doubts(v)
	o.apart = o.unconfirmed && !j.withDoubted && v.homes < max(j.homes, 1)
	return o
}

// open returns those of one name's versions that have contents or are deletions, and how many do not open. It must be
// given the names in the order of file.walk, so that it has met the policy first.
func (j *judge) open(versions []version) (all []opened, sealed int) {
	for _, v := range versions {
		name, o := v.Record.Entry.Name, j.weigh(v)
		if name == index.PolicyName && !o.apart {
			j.policy = v.Record
			break
		}
		if name.Guarded() {
			continue
		}
		var err error
		o.Content, err = format.Open(j.keys, v.Record)
		if err != nil {
			sealed++
			continue
		}
		all = append(all, o)
	}
	return all, sealed
}
