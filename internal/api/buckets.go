package api

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	// Share lets a member, several, or every member use a bucket. Its result is the code that they accept it with.
	Share = action("/v1/share", control.Files, admitted((*desk).planSharing), (*desk).share)
	// Unshare ends that. The member may since have been expelled.
	Unshare = action("/v1/unshare", control.Files, admitted((*desk).planUnsharing), (*desk).unshare)
	// Accept adds the bucket that a code offers to this member's buckets. Its result is the bucket's name here.
	Accept = action("/v1/accept", control.Files, admitted((*desk).planAccepting), (*desk).accept)
	// ListAccess lists who else may use a bucket.
	ListAccess = question("/v1/access", control.Files, admitted((*desk).listAccess))
)

// ShareRequest names a bucket, and either a member or all.
type ShareRequest struct {
	Bucket string `json:"bucket"`
	Member string `json:"member,omitempty"`
	All    bool   `json:"all,omitempty"`
	Write  bool   `json:"write,omitempty"`
	// In giving access, several members or the name of a saved list can take the place of both.
	Members []string `json:"members,omitempty"`
	List    string   `json:"list,omitempty"`
}

var errMemberOrAll = errors.New("give either a member or all")

// Access is somebody's right to a bucket.
type Access struct {
	All    bool   `json:"all"` // every member who has the bucket's code, in place of Member
	Member Person `json:"member,omitzero"`
	Write  bool   `json:"write"`
}

func (a Access) grantee() identity.Key {
	if a.All {
		return index.Everyone
	}
	return a.Member.Key
}

func (d *desk) accessOf(grants []index.Grant) (list []Access) {
	for _, grant := range grants {
		access := Access{All: grant.Member == index.Everyone, Write: grant.Write}
		if !access.All {
			access.Member = d.person(grant.Member)
		}
		list = append(list, access)
	}
	return list
}

func (d *desk) listAccess(ctx context.Context, name control.BucketName) ([]Access, error) {
	grants, err := control.Grants.At(ctx, d.site, name)
	return d.accessOf(grants), err
}

// SharePlan is the access to give, or to end.
type SharePlan struct {
	Access
	Bucket string `json:"bucket"`
	// Many takes the place of Member. Those who may write already keep that right.
	Many []Person `json:"many,omitempty"`
	// StillAll says that a member who loses their own access keeps that of everyone.
	StillAll bool `json:"still_all,omitempty"`
}

func (p SharePlan) change() control.Share {
	return control.Share{Bucket: p.Bucket, Member: p.Member.Key, All: p.All, Write: p.Write, Many: keysOf(p.Many)}
}

func (d *desk) planSharing(ctx context.Context, q ShareRequest) (SharePlan, error) {
	if len(q.Members) > 0 || q.List != "" {
		return d.planSharingWithMany(ctx, q)
	}
	plan := SharePlan{Bucket: q.Bucket, Access: Access{All: q.All, Write: q.Write}}
	if q.All == (q.Member != "") {
		return plan, errMemberOrAll
	}
	if q.All {
		return plan, nil
	}
	member, err := d.findMember(q.Member)
	plan.Member = d.person(member.Key)
	return plan, err
}

func (d *desk) planSharingWithMany(ctx context.Context, q ShareRequest) (plan SharePlan, err error) {
	plan = SharePlan{Bucket: q.Bucket, Access: Access{Write: q.Write}}
	switch {
	case q.All || q.Member != "" || q.List != "" && len(q.Members) > 0:
		return plan, errors.New("give either a member, several, a list or all")
	case q.List != "":
		plan.Many, err = d.findList(ctx, q.List)
	default:
		plan.Many, err = d.findPeople(q.Members)
	}
	if err == nil && len(plan.Many) == 0 {
		err = errors.New("none of those is another member")
	}
	return plan, err
}

func (d *desk) share(ctx context.Context, plan SharePlan) (code string, err error) {
	offer, err := control.Grant.At(ctx, d.site, plan.change())
	if err != nil {
		return "", err
	}
	return paste.Encode(paste.Share, offer), nil
}

func (d *desk) planUnsharing(ctx context.Context, q ShareRequest) (SharePlan, error) {
	plan := SharePlan{Bucket: q.Bucket, Access: Access{All: q.All}}
	if q.All == (q.Member != "") {
		return plan, errMemberOrAll
	}
	if q.All {
		return plan, nil
	}
	list, err := d.listAccess(ctx, control.BucketName{Bucket: q.Bucket})
	if err != nil {
		return plan, err
	}
	isAll := func(a Access) bool { return a.All }
	plan.StillAll = slices.ContainsFunc(list, isAll)
	named := slices.DeleteFunc(list, isAll)
	if plan.StillAll && len(named) == 0 {
		return plan, fmt.Errorf("%s is shared with everyone and with nobody by name; "+
			"`keyroute bucket unshare %[1]s --all` ends that", q.Bucket)
	}
	guest, err := pick(named, q.Member, "member with access", "keyroute bucket access",
		func(a Access) (string, string) { return a.Member.Name, a.Member.Key.String() })
	plan.Member = guest.Member
	return plan, err
}

func (d *desk) unshare(ctx context.Context, plan SharePlan) (None, error) {
	return control.EndGrant.At(ctx, d.site, plan.change())
}

// AcceptPlan is a bucket on offer.
type AcceptPlan struct {
	Owner  Person `json:"owner"`
	Bucket string `json:"bucket"` // as the code says that its owner calls it

	offer bucket.Offer
}

func (d *desk) planAccepting(_ context.Context, q Pasted) (AcceptPlan, error) {
	offer, err := decodeOne[bucket.Offer](q.Text, paste.Share)
	return AcceptPlan{Owner: d.person(offer.Bucket.Owner), Bucket: offer.Name, offer: offer}, err
}

func (d *desk) accept(ctx context.Context, plan AcceptPlan) (name string, err error) {
	return control.AcceptOffer.At(ctx, d.site, plan.offer)
}
