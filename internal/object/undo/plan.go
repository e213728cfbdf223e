package undo

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

const (
	// examples is how many objects a plan names for each action.
	examples = 5
	// unreadable stands for the key of a name of which no version opens.
	unreadable = "(a record that cannot be read)"
)

// Tally counts the objects that have one action.
type Tally struct {
	Objects  int64    `json:"objects"`
	Versions int64    `json:"versions,omitempty"` // how many of Objects are only one S3 version of an object
	Folders  int64    `json:"folders,omitempty"`  // how many others only stand for a folder
	Bytes    int64    `json:"bytes"`
	First    []string `json:"first"` // the lowest few keys
}

func (t *Tally) add(c change) {
	t.Objects++
	t.Bytes += c.size
	if c.version {
		t.Versions++
	} else if c.size == 0 && strings.HasSuffix(c.key, "/") {
		t.Folders++
	}
	key := cmp.Or(c.key, unreadable)
	at, named := slices.BinarySearchFunc(t.First, key, strings.Compare)
	if named {
		return
	}
	t.First = slices.Insert(t.First, at, key)
	t.First = t.First[:min(len(t.First), examples)]
}

// Plan is what an undo will do, or has done.
type Plan struct {
	MakesBucket bool              `json:"makes_bucket,omitempty"` // which has been deleted
	ListsBucket bool              `json:"lists_bucket,omitempty"` // which a stolen device may have only hidden
	MendsList   bool              `json:"mends_list,omitempty"`   // of buckets, which a stolen device has spoilt
	Objects     map[Action]*Tally `json:"objects"`
	Settings    int64             `json:"settings,omitempty"` // of the bucket, that are changed
	// The versions that come back need these of a bucket that has been made again without them. Neither can be
	// switched off again.
	SwitchesVersioning bool `json:"switches_versioning,omitempty"`
	SwitchesLocking    bool `json:"switches_locking,omitempty"`
	// Earlier counts the objects among those that get an earlier version, as the one of that time cannot be read.
	Earlier Tally `json:"earlier"`
	// Unseen counts the objects that are put back although their holders lack them, as a sleeper may have them.
	Unseen Tally `json:"unseen"`
	// Unshown counts the objects and settings that have changed since the plan was shown, and so were not as of that
	// time when the undo ended.
	Unshown Tally `json:"unshown"`
	// Unsure counts the objects and settings that have a write which may lie on either side of that time.
	Unsure Tally `json:"unsure"`
	// NeedsExactTime says that Apply will refuse the undo, as a time from the history would leave less doubt.
	NeedsExactTime bool `json:"needs_exact_time,omitempty"`
	// BucketChanged says that the bucket itself has been deleted or hidden again.
	BucketChanged bool `json:"bucket_changed,omitempty"`
	// RulesStay says that lifecycle rules made some of the changes, and that the undo has not stopped them.
	RulesStay bool `json:"rules_stay,omitempty"`
	// Began is set once it has written something. To undo it, go back to that time.
	Began time.Time `json:"began,omitzero"`
	// EarlierRun is set if another undo, perhaps an interrupted one, had done some of the work. It is that one's Began.
	EarlierRun time.Time `json:"earlier_run,omitzero"`
	// LongAgo says that objects which existed at that time may have left the past since, so that nothing names them.
	LongAgo bool `json:"long_ago,omitempty"`
}

// IsEmpty reports whether there is nothing to do, and nothing known that cannot be done.
func (p Plan) IsEmpty() bool {
	return p.Writes() == 0 && p.Lost() == 0 && !p.MakesBucket && !p.ListsBucket && !p.MendsList
}

// Writes is how many objects and settings are changed.
func (p Plan) Writes() int64 {
	writes := p.Settings
	for action, tally := range p.Objects {
		if action.writes() {
			writes += tally.Objects
		}
	}
	return writes
}

// Lost is how many objects cannot be as they were.
func (p Plan) Lost() int64 {
	lost := p.Earlier.Objects
	for action, tally := range p.Objects {
		if !action.writes() {
			lost += tally.Objects
		}
	}
	return lost
}

func (a Action) writes() bool { return a == Undelete || a == Revert || a == Remove }

func (p *Plan) count(c change) {
	if c.setting {
		if c.action.writes() {
			p.Settings++
		}
		return
	}
	if c.earlier {
		p.Earlier.add(c)
	}
	if c.action == Nothing {
		return
	}
	if p.Objects[c.action] == nil {
		p.Objects[c.action] = &Tally{}
	}
	p.Objects[c.action].add(c)
}
