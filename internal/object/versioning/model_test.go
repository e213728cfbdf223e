package versioning

// This is Amazon's semantics for one key, as its user guide gives them. It shares no code with the product.

import (
	"hash/maphash"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"
)

// version is one of a key's.
type version struct {
	id    string // empty until a client has seen it, if its write got no answer
	value string // empty for a delete marker
	tags  string
	mode  int // 0 for none, 1 for governance, 2 for compliance
	until int // in days, none of which passes
	hold  bool
}

// versions has the newest first.
type versions []version

type verb string

const (
	put     verb = "put"    // a marker, if it has no value
	create  verb = "create" // a put with If-None-Match: *
	get     verb = "get"    // of the current version, if it has no id
	erase   verb = "erase"  // by ids
	retain  verb = "retain" // these three take an id
	hold    verb = "hold"
	tag     verb = "tag"
	listed  verb = "listed"  // whether a listing of versions has an id
	visible verb = "visible" // whether an ordinary listing has the key's folder
	listAll verb = "list"    // a listing of versions while nothing else happens
)

type request struct {
	verb        verb
	key         string
	ids         []string
	set         version // the fields that it writes
	suspended   bool    // or unversioned
	unversioned bool
	bypass      bool
}

type answer struct {
	unknown bool     // it failed, and may take effect at any later time
	refused []bool   // for each id, or for the condition
	absent  bool     // the version
	seen    versions // a write gives only the id
}

func (vs versions) find(id string) int {
	return slices.IndexFunc(vs, func(v version) bool { return v.id == id })
}

// step reports whether the answer is right, and returns what the key has afterwards.
func (vs versions) step(q request, a answer) (bool, versions) {
	vs = slices.Clone(vs)
	exists := len(vs) > 0 && vs[0].value != ""
	switch q.verb {
	case create:
		if exists {
			return a.unknown || a.refused != nil, vs
		}
		return a.refused == nil, vs.put(q, a)
	case put:
		return true, vs.put(q, a)
	case get:
		i := min(len(vs)-1, 0)
		if q.ids != nil {
			i = vs.find(q.ids[0])
		}
		if i < 0 || a.absent {
			return i < 0 && a.absent, vs
		}
		return vs[i].recognise(a.seen[0]) && vs[i] == a.seen[0], vs
	case listed:
		return a.absent == (vs.find(q.ids[0]) < 0), vs
	case visible:
		return a.absent != exists, vs
	case listAll:
		right := len(vs) == len(a.seen)
		for i := 0; right && i < len(vs); i++ {
			right = vs[i].recognise(a.seen[i]) && vs[i] == a.seen[i]
		}
		return right, vs
	case erase:
		return vs.erase(q, a)
	}
	i := vs.find(q.ids[0])
	if i < 0 {
		return a.unknown || a.absent, vs
	}
	refused := !vs[i].change(q)
	return a.unknown || !a.absent && refused == (a.refused != nil), vs
}

func (v *version) recognise(seen version) bool {
	if v.id == "" && seen.id != "null" {
		v.id = seen.id
	}
	return v.id == seen.id
}

func (vs versions) put(q request, a answer) versions {
	made := q.set
	switch {
	case q.suspended:
		made.id = "null"
		vs = slices.DeleteFunc(vs, func(v version) bool { return v.id == "null" })
	case len(a.seen) > 0:
		made.id = a.seen[0].id
	}
	if q.unversioned && made.value == "" {
		return vs
	}
	return slices.Insert(vs, 0, made)
}

func (vs versions) erase(q request, a answer) (bool, versions) {
	refused := make([]bool, len(q.ids))
	for n, id := range q.ids {
		i := vs.find(id)
		if i < 0 {
			continue
		}
		refused[n] = vs[i].hold || vs[i].mode == 2 || vs[i].mode == 1 && !q.bypass
		if !refused[n] {
			vs = slices.Delete(vs, i, i+1)
		}
	}
	return a.unknown || slices.Equal(refused, a.refused), vs
}

// change reports whether the request is allowed.
func (v *version) change(q request) bool {
	switch q.verb {
	case hold:
		v.hold = q.set.hold
	case tag:
		v.tags = q.set.tags
	default:
		extends := v.mode == 0 || q.set.mode == v.mode && q.set.until >= v.until
		if !extends && (v.mode == 2 || !q.bypass) {
			return false
		}
		v.mode, v.until = q.set.mode, q.set.until
	}
	return true
}

var hashSeed = maphash.MakeSeed()

var amazon = porcupine.Model{
	Init: func() any { return versions{} },
	Step: func(state, q, a any) (bool, any) { return state.(versions).step(q.(request), a.(answer)) },
	Hash: func(state any) uint64 {
		var h maphash.Hash
		h.SetSeed(hashSeed)
		for _, v := range state.(versions) {
			maphash.WriteComparable(&h, v)
		}
		return h.Sum64()
	},
	Equal: func(a, b any) bool {
		return slices.Equal(a.(versions), b.(versions))
	},
}

func TestTheModelRejectsWrongAnswers(t *testing.T) {
	one, two := version{id: "1", value: "a", mode: 2, until: 5}, version{id: "2", value: "b"}
	for what, wrong := range map[string]struct {
		request
		answer
	}{
		"a stale read":         {request{verb: get}, answer{seen: versions{one}}},
		"a lost version":       {request{verb: get, ids: []string{"1"}}, answer{absent: true}},
		"a lost lock":          {request{verb: get, ids: []string{"1"}}, answer{seen: versions{{id: "1", value: "a"}}}},
		"a broken lock":        {request{verb: erase, ids: []string{"1"}, bypass: true}, answer{refused: []bool{false}}},
		"a shortened lock":     {request{verb: retain, ids: []string{"1"}, set: version{mode: 2, until: 4}}, answer{}},
		"a failed batch":       {request{verb: erase, ids: []string{"1", "2"}}, answer{refused: []bool{true, true}}},
		"the wrong order":      {request{verb: listAll}, answer{seen: versions{one, two}}},
		"a ghost":              {request{verb: listed, ids: []string{"3"}}, answer{}},
		"a missing folder":     {request{verb: visible}, answer{absent: true}},
		"an ignored condition": {request{verb: create}, answer{}},
	} {
		if right, _ := (versions{two, one}).step(wrong.request, wrong.answer); right {
			t.Errorf("it takes %s", what)
		}
	}
}
