package roster

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync/atomic"

	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// Gate checks each caller against the newest roster.
func Gate(src Source) rpc.Gate {
	return func(key identity.Key) rpc.Access {
		switch d, ok := src.Current().Device(key); {
		case !ok:
			return rpc.Anyone
		case d.IsHost():
			return rpc.Hosts
		default:
			return rpc.Members
		}
	}
}

// Delegates finds the devices behind groups' keys in the newest roster.
func Delegates(src Source) rpc.Delegates {
	return func(key identity.Key) (identity.Key, bool) {
		d, ok := src.Current().Delegate(key)
		return d.Device, ok
	}
}

// Trust tells the mesh who is admitted.
func Trust(src Source) mesh.Trust {
	t := &trust{src: src}
	src.Watch(func(View) { t.revision.Add(1) })
	return t
}

type trust struct {
	src      Source
	revision atomic.Uint64
	order    atomic.Pointer[rootOrder]
}

type rootOrder struct {
	view View
	keys []identity.Key
}

func (t *trust) Revision() uint64 { return t.revision.Load() }

func (t *trust) Standing(key identity.Key) mesh.Standing {
	view := t.src.Current()
	if d, admitted := view.Device(key); admitted {
		return mesh.Standing{Admitted: true, Host: d.IsHost(), Home: d.Home}
	}
	// Others copy from a removed laptop, so it keeps a leaf's place in the mesh. Gate refuses its calls.
	_, removed := Laptop(view, key)
	return mesh.Standing{Admitted: removed}
}

func (t *trust) Hosts() []identity.Key {
	view := t.src.Current()
	order := t.order.Load()
	if order == nil || order.view != view {
		order = &rootOrder{view, rankRoots(view)}
		t.order.Store(order)
	}
	return order.keys
}

// rankRoots lists one laptop of every home before the second of any, so more laptops win a home
// nothing. Homes go by Seniority, which only admission sets: a later home cannot choose a key or a
// capacity that puts it ahead. Founding homes, which are equally senior, go by a hash that includes
// the charter's, which none of them knew when it chose its keys. A key decides only which of a
// home's own laptops goes first.
func rankRoots(view View) []identity.Key {
	type claim struct {
		Device
		round int
		lot   Hash
	}
	cooperative := view.Cooperative()
	claims := make([]claim, 0, len(view.Hosts()))
	laptops := map[HomeID]int{}
	for _, retiring := range []bool{false, true} {
		for _, d := range view.Hosts() {
			if d.Retiring == retiring {
				claims = append(claims, claim{d, laptops[d.Home], sha256.Sum256(append(cooperative[:], d.Home[:]...))})
				laptops[d.Home]++
			}
		}
	}
	slices.SortFunc(claims, func(a, b claim) int {
		if a.round != b.round {
			return a.round - b.round
		}
		if a.Seniority != b.Seniority {
			return a.Seniority - b.Seniority
		}
		return bytes.Compare(a.lot[:], b.lot[:])
	})
	keys := make([]identity.Key, len(claims))
	for i, c := range claims {
		keys[i] = c.Key
	}
	return keys
}
