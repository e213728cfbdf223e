//go:build unix

package versions

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"keyroute.example/keyroute/e2e/coop"
)

func TestMain(m *testing.M) { coop.Main(m) }

func list(t *testing.T, b *coop.Bucket) (all []types.ObjectIdentifier, described []string) {
	t.Helper()
	page, err := b.Client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: &b.Name})
	coop.Must(t, err)
	add := func(key, id *string, latest *bool, date *time.Time) {
		all = append(all, types.ObjectIdentifier{Key: key, VersionId: id})
		described = append(described, fmt.Sprintln(*key, *id, *latest, *date))
	}
	for _, v := range page.Versions {
		add(v.Key, v.VersionId, v.IsLatest, v.LastModified)
	}
	for _, v := range page.DeleteMarkers {
		add(v.Key, v.VersionId, v.IsLatest, v.LastModified)
	}
	return all, described
}

func TestAKeyThatDeletesEveryVersionLeavesTheLockedAndIsUndone(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cooperative")
	}
	c, ctx := coop.Start(t, "--homes", "5", "--laptops-per-home", "1", "--gateways", "2"), t.Context()
	owner, thief := c.Gateway(0).Bucket("papers"), c.Gateway(1).Bucket("papers")
	_, err := owner.Client.CreateBucket(ctx, &s3.CreateBucketInput{
		Bucket: &owner.Name, ObjectLockEnabledForBucket: new(true),
	})
	coop.Must(t, err)
	_, err = owner.Client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &owner.Name, Key: new("deed"), Body: strings.NewReader("signed"),
		ObjectLockMode: types.ObjectLockModeCompliance, ObjectLockRetainUntilDate: new(time.Now().Add(time.Hour)),
	})
	coop.Must(t, err)
	for _, draft := range []string{"first", "second", "third"} {
		coop.Must(t, owner.Put("minutes", coop.Random(draft, 1_500_000)))
		coop.Must(t, owner.Put("scrap", []byte(draft)))
	}
	coop.Must(t, owner.Delete("scrap"))
	all, before := list(t, thief)
	time.Sleep(time.Second)
	moment := time.Now().Format(time.RFC3339Nano)

	c.Hosts()[0].Kill()
	done, err := thief.Client.DeleteObjects(ctx, &s3.DeleteObjectsInput{
		Bucket: &thief.Name, Delete: &types.Delete{Objects: all}, BypassGovernanceRetention: new(true),
	})
	coop.Must(t, err)
	if _, left := list(t, owner); len(done.Errors) != 1 || len(left) != 1 {
		t.Fatalf("%d deletions were refused, and these versions are left: %q", len(done.Errors), left)
	}
	owner.Holds("deed", []byte("signed"))

	c.Gateway(0).Keyroute("undo", owner.Name, "--to", moment, "--yes")
	if _, after := list(t, thief); !slices.Equal(after, before) {
		t.Fatalf("the bucket had\n%s and has\n%s", before, after)
	}
	thief.Holds("minutes", coop.Random("third", 1_500_000))
}
