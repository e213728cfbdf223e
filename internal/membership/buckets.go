package membership

import (
	"context"
	"fmt"
	"net/url"
	"slices"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/paste"
)

// Share grants a member access to a bucket and prints the code that they accept it with.
func (d *Desk) Share(ctx context.Context, bucket, typed string, write bool) error {
	member, err := d.FindMember(typed)
	if err != nil {
		return err
	}
	var offer object.Offer
	if err := d.post(ctx, "/v1/bucket/share", control.Share{Bucket: bucket, Member: member.Key, Write: write}, &offer); err != nil {
		return err
	}
	say(d.out, "%s may now %s %s. Send them this code, for `keyroute bucket accept`. It is of no use to anyone else.\n\n%s",
		d.memberName(member.Key), rights(write), bucket, paste.Encode(paste.Share, offer))
	return nil
}

// ShareWithAll lets every member who is given the printed code use a bucket.
func (d *Desk) ShareWithAll(ctx context.Context, bucket string, write bool) error {
	var offer object.Offer
	if err := d.post(ctx, "/v1/bucket/share", control.Share{Bucket: bucket, All: true, Write: write}, &offer); err != nil {
		return err
	}
	say(d.out, "Every member may now %s %s, later newcomers too. Pass this code round, for `keyroute bucket accept`. "+
		"It holds the bucket's key, so keep it within the cooperative.\n\n%s", rights(write), bucket, paste.Encode(paste.Share, offer))
	return nil
}

// UnshareWithAll undoes ShareWithAll.
func (d *Desk) UnshareWithAll(ctx context.Context, bucket string) error {
	if err := d.post(ctx, "/v1/bucket/unshare", control.Share{Bucket: bucket, All: true}, nil); err != nil {
		return err
	}
	say(d.out, "%s is no longer shared with everyone, and its code is void. Members may have kept what they had read.", bucket)
	return d.Access(ctx, bucket)
}

// Unshare ends a member's access. The member may since have been expelled.
func (d *Desk) Unshare(ctx context.Context, bucket, typed string) error {
	grants, err := d.grants(ctx, bucket)
	if err != nil {
		return err
	}
	everyone := index.Allows(grants, index.Everyone, false)
	grants = slices.DeleteFunc(grants, func(g index.Grant) bool { return g.Member == index.Everyone })
	if everyone && len(grants) == 0 {
		return fmt.Errorf("%s is shared with everyone and with nobody by name; `keyroute bucket unshare %[1]s --all` ends that", bucket)
	}
	grant, err := pick(grants, typed, "member with access", "keyroute bucket access", func(g index.Grant) (string, string) {
		member, _ := d.state.Member(g.Member)
		return member.Name, g.Member.String()
	})
	if err != nil {
		return err
	}
	if err := d.post(ctx, "/v1/bucket/unshare", control.Share{Bucket: bucket, Member: grant.Member}, nil); err != nil {
		return err
	}
	if everyone {
		say(d.out, "%s has no grant of their own now, but %s is still shared with everyone.", d.memberName(grant.Member), bucket)
		return nil
	}
	say(d.out, "%s can no longer use %s, but may have kept what they had read.", d.memberName(grant.Member), bucket)
	return nil
}

// Access prints who else may use a bucket.
func (d *Desk) Access(ctx context.Context, bucket string) error {
	grants, err := d.grants(ctx, bucket)
	if err == nil && len(grants) == 0 {
		say(d.out, "%s is shared with nobody.", bucket)
	}
	for _, grant := range grants {
		who := "Every member who has its code"
		if grant.Member != index.Everyone {
			who = d.memberName(grant.Member)
		}
		say(d.out, "%s may %s it.", who, rights(grant.Write))
	}
	return err
}

// Accept adds the bucket that a code offers to this member's buckets.
func (d *Desk) Accept(ctx context.Context, text string) error {
	code, err := findOne(text, paste.Share)
	if err != nil {
		return err
	}
	var (
		offer object.Offer
		name  string
	)
	if err := code.Decode(&offer); err != nil {
		return err
	}
	if err := d.post(ctx, "/v1/bucket/accept", offer, &name); err != nil {
		return err
	}
	say(d.out, "The bucket of %s is now on all your devices as\n\n%s", d.memberName(offer.Bucket.Owner), name)
	return nil
}

func (d *Desk) grants(ctx context.Context, bucket string) (grants []index.Grant, err error) {
	err = d.get(ctx, "/v1/bucket/grants?bucket="+url.QueryEscape(bucket), &grants)
	return grants, err
}

func (d *Desk) post(ctx context.Context, path string, request, reply any) error {
	node, err := control.Dial(d.dir)
	if err != nil {
		return err
	}
	return node.Post(ctx, path, request, reply)
}

func rights(write bool) string {
	if write {
		return "read and write"
	}
	return "read"
}
