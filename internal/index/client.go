package index

import (
	"context"
	"errors"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// The cache saves the bytes and the signature check of a record that has not changed. It never
	// saves the quorum.
	cachedRecords = 2048
	cachedPermits = 256
	// readAttempts bounds the rounds of one Get.
	readAttempts = 4
)

// Config is what a Client is built from.
type Config struct {
	Endpoint rpc.Endpoint
	Roster   roster.Source
	Presence presence.View    // nil means no hints
	Member   *identity.Secret // signs the writes; nil on a donated laptop
	Metrics  prometheus.Registerer
}

// Client is an Index and a Collector. It is safe for concurrent use and needs no closing.
type Client struct {
	device    identity.Key
	member    *identity.Secret
	roster    roster.Source
	endpoint  rpc.Endpoint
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
	c := &Client{endpoint: config.Endpoint, device: config.Endpoint.Self(), member: config.Member, roster: config.Roster, directory: quorum.NewDirectory(config.Endpoint, config.Roster, config.Presence, config.Metrics)}
	c.records, _ = lru.New[record.Key, record.Item](cachedRecords) // fails only for a size below one
	c.permits, _ = lru.New[BucketID, record.Permit](cachedPermits)
	return c
}

// Get implements Index.
func (c *Client) Get(ctx context.Context, bucket Bucket, name Name) (Lookup, error) {
	return c.GetHinted(ctx, bucket, name, nil)
}

// GetHinted implements Index.
func (c *Client) GetHinted(ctx context.Context, bucket Bucket, name Name, hint func(Record)) (Lookup, error) {
	lookup, _, err := c.get(ctx, bucket, name, hint)
	return lookup, err
}

func (c *Client) get(ctx context.Context, bucket Bucket, name Name, hint func(Record)) (Lookup, record.Signed, error) {
	r := &reading{key: record.Key{Bucket: bucket.ID(), Name: name}, hint: hint}
	cached, _ := c.records.Get(r.key)
	if signed, err := record.Decode(cached.Body); err == nil {
		r.add(cached, signed)
	}
	var failure error
	for attempt := range readAttempts {
		result, err := quorum.Round[wire.GetRequest, wire.GetReply]{
			Method: wire.Get, Partition: r.key.Bucket.Partition(), Everyone: attempt > 0, Early: r.take, Enough: r.enough,
			Body: wire.GetRequest{Bucket: bucket, Name: name, Have: cached.Version},
		}.Run(ctx, c.directory)
		if err != nil {
			return Lookup{}, record.Signed{}, err
		}
		version, holders := newest(result.Answers)
		lookup := Lookup{Policy: result.Policy, Generation: result.Config.Generation}
		if version.IsZero() {
			return lookup, record.Signed{}, nil
		}
		found, sent := r.find(version)
		switch failure = nil; {
		case !sent:
			failure = errNotSent
		case len(holders) < result.Config.Majority():
			// What one reader has seen, every later one must: so it goes to a majority before anyone sees it.
			_, failure = c.store(ctx, bucket, found.Item, &holders[0])
		}
		switch {
		case failure == nil:
			c.remember(found.Item)
			lookup.Record, lookup.Guest = found.signed.Record, found.signed.Permit != nil
			return lookup, found.signed, nil
		case errors.Is(failure, ErrNoQuorum) || ctx.Err() != nil:
			return Lookup{}, record.Signed{}, failure
		}
	}
	return Lookup{}, record.Signed{}, fmt.Errorf("%w: the newest version cannot be confirmed: %s", ErrNoQuorum, failure.Error())
}

var errNotSent = errors.New("no seat sent it with a good signature")

// reading holds the signed records that one Get has met.
type reading struct {
	key    record.Key
	hint   func(Record)
	hinted Version
	met    []verified
}

type verified struct {
	record.Item
	signed record.Signed
}

func (r *reading) add(item record.Item, signed record.Signed) {
	r.met = append(r.met, verified{item, signed})
	if r.hint != nil && item.Version.Compare(r.hinted) > 0 {
		r.hinted = item.Version
		r.hint(signed.Record)
	}
}

func (r *reading) find(version Version) (verified, bool) {
	if i := slices.IndexFunc(r.met, func(v verified) bool { return v.Version == version }); i >= 0 {
		return r.met[i], true
	}
	return verified{}, false
}

// take checks the signature of each version once, however many seats send it.
func (r *reading) take(reply wire.GetReply) {
	if _, known := r.find(reply.Version); known || len(reply.Body) == 0 {
		return
	}
	item := record.Item{Key: r.key, Version: reply.Version, Body: reply.Body}
	if signed, err := record.Verify(item); err == nil {
		r.add(item, signed)
	}
}

// enough holds out for the lead if the newest record is too large for the others to send.
func (r *reading) enough(answers []quorum.Answer[wire.GetReply]) bool {
	version, _ := newest(answers)
	_, sent := r.find(version)
	return sent || version.IsZero() || slices.ContainsFunc(answers, func(a quorum.Answer[wire.GetReply]) bool { return a.Lead })
}

// newest returns the highest version among the answers, and who holds it.
func newest(answers []quorum.Answer[wire.GetReply]) (version Version, holders []identity.Key) {
	for _, a := range answers {
		if a.Body.Version.Compare(version) > 0 {
			version, holders = a.Body.Version, nil
		}
		if a.Body.Version == version {
			holders = append(holders, a.Seat)
		}
	}
	return version, holders
}

func (c *Client) remember(item record.Item) {
	if len(item.Body) <= wire.SmallRecord {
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
	device, admitted := c.roster.Current().Device(c.device)
	if admitted && device.Member == bucket.Owner {
		return nil, nil
	}
	if !admitted || name == PolicyName {
		return nil, ErrDenied
	}
	if permit, ok := c.permits.Get(bucket.ID()); ok {
		return &permit, nil
	}
	_, policy, err := c.get(ctx, bucket, PolicyName, nil)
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
