package index

import (
	"context"
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// The cache saves the bytes and the signature check of a record that has not changed. It never
	// saves the quorum.
	cachedRecords = 2048
	maxCachedSize = 2 << 10
	cachedPermits = 256
	// readAttempts bounds the rounds of one Get.
	readAttempts = 4
)

// Client is an Index and a Collector. It is safe for concurrent use and needs no closing.
type Client struct {
	secret    identity.Secret
	member    *identity.Secret
	roster    roster.Source
	directory *quorum.Directory
	records   *lru.Cache[record.Key, record.Item] // verified
	permits   *lru.Cache[BucketID, record.Permit]
}

var (
	_ Index     = (*Client)(nil)
	_ Collector = (*Client)(nil)
)

// NewClient makes a client.
func NewClient(config Config) *Client {
	c := &Client{secret: config.Secret, member: config.Member, roster: config.Roster, directory: quorum.NewDirectory(config.Endpoint, config.Roster, config.Presence, config.Metrics)}
	c.records, _ = lru.New[record.Key, record.Item](cachedRecords) // fails only for a size below one
	c.permits, _ = lru.New[BucketID, record.Permit](cachedPermits)
	return c
}

// Get implements Index.
func (c *Client) Get(ctx context.Context, bucket Bucket, name Name) (Lookup, error) {
	lookup, _, err := c.get(ctx, bucket, name)
	return lookup, err
}

func (c *Client) get(ctx context.Context, bucket Bucket, name Name) (Lookup, record.Signed, error) {
	key := record.Key{Bucket: bucket.ID(), Name: name}
	var failure error
	for attempt := range readAttempts {
		cached, _ := c.records.Get(key)
		result, err := quorum.Round[wire.GetRequest, wire.GetReply]{
			Method: wire.Get, Partition: key.Bucket.Partition(), Everyone: attempt > 0,
			Body: wire.GetRequest{Bucket: bucket, Name: name, Have: cached.Version},
		}.Run(ctx, c.directory)
		if err != nil {
			return Lookup{}, record.Signed{}, err
		}
		item, holders := newest(key, result.Answers)
		lookup := Lookup{Policy: result.Policy, Generation: result.Config.Generation}
		if item.Version.IsZero() {
			return lookup, record.Signed{}, nil
		}
		var signed record.Signed
		if item.Version == cached.Version {
			item = cached
			signed, failure = record.Decode(item.Body)
		} else {
			signed, failure = c.verify(&item, result.Answers)
		}
		// What one reader has seen, every later one must: so it goes to a majority before anyone sees it.
		if failure == nil && len(holders) < result.Config.Majority() {
			_, failure = c.store(ctx, bucket, item, &holders[0])
		}
		switch {
		case failure == nil:
			lookup.Record, lookup.Guest = signed.Record, signed.Permit != nil
			return lookup, signed, nil
		case errors.Is(failure, ErrNoQuorum) || ctx.Err() != nil:
			return Lookup{}, record.Signed{}, failure
		}
	}
	return Lookup{}, record.Signed{}, fmt.Errorf("%w: the newest version cannot be confirmed: %s", ErrNoQuorum, failure.Error())
}

// newest returns the highest version among the answers, and who holds it.
func newest(key record.Key, answers []quorum.Answer[wire.GetReply]) (item record.Item, holders []identity.Key) {
	for _, a := range answers {
		if a.Body.Version.Compare(item.Version) > 0 {
			item, holders = record.Item{Key: key, Version: a.Body.Version}, nil
		}
		if a.Body.Version == item.Version {
			holders = append(holders, a.Seat)
		}
	}
	return item, holders
}

// verify gives the item the first good body among the answers.
func (c *Client) verify(item *record.Item, answers []quorum.Answer[wire.GetReply]) (signed record.Signed, err error) {
	err = errors.New("no seat sent it")
	for _, a := range answers {
		if a.Body.Version == item.Version && len(a.Body.Body) > 0 {
			item.Body = a.Body.Body
			if signed, err = record.Verify(*item); err == nil {
				c.remember(*item)
				break
			}
		}
	}
	return signed, err
}

func (c *Client) remember(item record.Item) {
	if len(item.Body) <= maxCachedSize {
		c.records.Add(item.Key, item)
	}
}

// Put implements Index.
func (c *Client) Put(ctx context.Context, bucket Bucket, r Record, generation uint64) (Version, error) {
	if c.member == nil {
		return Version{}, fmt.Errorf("%w: this device holds no member's key", ErrDenied)
	}
	permit, err := c.permit(ctx, bucket, r.Entry.Name)
	if err != nil {
		return Version{}, err
	}
	item, err := record.Sign(*c.member, bucket, r, generation, permit)
	if err != nil {
		return Version{}, err
	}
	c.remember(item)
	return c.store(ctx, bucket, item, nil)
}

func (c *Client) store(ctx context.Context, bucket Bucket, item record.Item, holder *identity.Key) (Version, error) {
	result, err := quorum.Round[wire.PutRequest, struct{}]{
		Method: wire.Put, Partition: item.Key.Bucket.Partition(), Everyone: true,
		Body: wire.PutRequest{Bucket: bucket, Body: item.Body, Holder: holder},
	}.Run(ctx, c.directory)
	if err != nil {
		return Version{}, err
	}
	return result.Policy, nil
}

// permit returns what this device must attach to a record, which is nothing in its own member's buckets.
func (c *Client) permit(ctx context.Context, bucket Bucket, name Name) (*record.Permit, error) {
	device, admitted := c.roster.Current().Device(c.secret.Key())
	if admitted && device.Member == bucket.Owner {
		return nil, nil
	}
	if !admitted || name == PolicyName {
		return nil, ErrDenied
	}
	if permit, ok := c.permits.Get(bucket.ID()); ok {
		return &permit, nil
	}
	_, policy, err := c.get(ctx, bucket, PolicyName)
	if err != nil {
		return nil, err
	}
	for _, permit := range policy.Issued {
		if permit.Member == device.Member {
			c.permits.Add(bucket.ID(), permit)
			return &permit, nil
		}
	}
	return nil, ErrDenied
}
