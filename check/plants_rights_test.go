//go:build linux

package main

import (
	"slices"
	"testing"
)

func TestPlantedViolationsOfRightsAreNamed(t *testing.T) {
	type ops = []*Op
	change := func(who, bucket string, right Right, from, to float64) *Op {
		return &Op{Kind: "FAULT", Bucket: bucket, Start: from, End: to, Grant: &Grant{Who: who, Right: right}}
	}
	grant := func(right Right, from, to float64) *Op {
		return edited(change("guest", "b", right, from, to), func(o *Op) { o.By = []string{"owner's device"} })
	}
	revoke := func(who string) *Op {
		return edited(change(who, "", nothing, 10, 11), func(o *Op) { o.Grant.Within = 10 })
	}
	cut := func(o *Op) *Op {
		return edited(o, func(o *Op) { o.Grant = &Grant{Who: o.Grant.Who, Right: o.Grant.Right, Failed: "no answer"} })
	}
	guest := func(o *Op) *Op { return edited(o, func(o *Op) { o.By = []string{"guest", "device"} }) }
	denied := func(o *Op) *Op { return guest(says(403, "AccessDenied", o)) }
	old := func(o *Op) *Op { return edited(guest(o), func(o *Op) { o.Old = true }) }
	listed := func(there int64) *Op {
		return guest(edited(timed("FIND-BUCKET", 5, 6), func(o *Op) { o.Content = there }))
	}
	stolen := edited(guest(copied(1, 5, 6)), func(o *Op) { o.Bucket = "own" })
	reader, writer := grant(reading, 0, 1), grant(writing, 0, 1)
	ended := grant(nothing, 3, 4)
	const served, refusedSeen, lost = "P46 P47 nothing forbidden", "P7 ", "P2 P24"
	plants := []planted{
		{"a reader reads, and may not write", "", ops{reader, guest(get(1, 5, 6)), denied(put(2, 5, 6)), get(1, 7, 8)}},
		{"either answer during a revocation", "", ops{writer, ended, guest(get(1, 3, 6)), denied(get(1, 2, 3))}},
		{
			"either answer after a failed revocation",
			"",
			ops{reader, cut(grant(nothing, 2, 3)), guest(get(1, 5, 6)), denied(get(1, 7, 8))},
		},
		{"a revoked device reads for 10 s", "", ops{reader, revoke("device"), guest(get(1, 20, 22)), denied(get(1, 22, 23))}},
		{"a failed write from before a revocation shows", "", ops{writer, ended, guest(failed(put(2, 2, 6))), get(2, 7, 8)}},
		{"a reader's deletion through an earlier release does nothing", "", ops{reader, old(del(5, 6)), get(1, 7, 8)}},
		{"every bucket is listed", "", ops{reader, listed(1)}},

		{"a stranger reads", served, ops{guest(get(1, 5, 6))}},
		{"a stranger learns of an absence", served, ops{guest(ofCopy(get(0, 5, 6)))}},
		{"a read before the grant", served, ops{grant(reading, 7, 8), guest(get(1, 5, 6))}},
		{"a reader writes", served, ops{reader, guest(put(2, 5, 6))}},
		{"a reader deletes", served, ops{reader, guest(del(5, 6))}},
		{"a former grantee lists", served, ops{writer, ended, guest(listing(5, 6, "k", 1))}},
		{"a copy out of a closed bucket", served, ops{change("guest", "own", writing, 0, 0), stolen}},
		{"a failed grant outlives a revocation", served, ops{cut(reader), ended, guest(get(1, 5, 6))}},
		{"a revoked device reads after 10 s", served, ops{reader, revoke("device"), guest(get(1, 21, 22))}},
		{"a revoked device grants", "P47 a device", ops{revoke("owner's device"), grant(reading, 21, 22)}},
		{"its failed grant works", served, ops{revoke("owner's device"), cut(grant(reading, 21, 22)), guest(get(1, 23, 24))}},
		{"a grantee is denied", "P46 an allowed", ops{writer, denied(put(2, 5, 6))}},
		{"a denied write shows", refusedSeen, ops{writer, ended, denied(put(2, 2, 6)), get(2, 7, 8)}},
		{"a reader's failed write shows", refusedSeen, ops{reader, guest(failed(put(2, 5, 6))), get(2, 7, 8)}},
		{"a denied copy shows", refusedSeen, ops{reader, denied(copied(1, 5, 6)), ofCopy(get(1, 7, 8))}},
		{"a denied deletion works", lost, ops{reader, denied(del(5, 6)), get(0, 7, 8)}},
		{"a reader's deletion through an earlier release works", lost, ops{reader, old(del(5, 6)), get(0, 7, 8)}},
		{"a reader writes through an earlier release", served, ops{reader, old(put(2, 5, 6))}},
		{"a stranger deletes through an earlier release", served, ops{old(del(30, 31))}},
		{"a revoked device deletes through an earlier release", served, ops{reader, revoke("device"), old(del(30, 31))}},
		{"a bucket is not listed", "P21", ops{reader, listed(0)}},
		{"a 403 in a run with no grants", "P46 an allowed", ops{says(403, "AccessDenied", get(1, 5, 6))}},
	}
	admitted := ops{change("device", "", writing, 0, 0), change("owner's device", "", writing, 0, 0), put(1, 0, 1)}
	for i := range plants {
		plants[i].ops = slices.Concat(admitted, plants[i].ops)
	}
	judgeAll(t, plants)
}
