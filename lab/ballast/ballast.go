// Package ballast gives laptops their share of a full store's index before their first start.
//
// The records are real. They are sealed and signed by a member, so they verify, copy and list like any other, and they
// are stored as a copy from another host would be. The blocks that they name are tiny, or do not exist.
//
// They have the formats of this tree, which every later release opens. A run against an earlier release needs that
// release's formats, so the lab plants in a process of its own, which can be another build.
package ballast

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// The full store. A smaller cooperative has fewer of its partitions and buckets, and each of them at its real size.
const (
	fullLaptops = 800
	fullBuckets = 5000
	// BlocksEach is the blocks of an average object: 100 TB in 50 million, which is 450,000 copies on each laptop.
	BlocksEach = 2.4
	// skew makes the bucket of rank r as large as r^-skew. The largest of the full store then has a tenth of it.
	skew = 0.977
)

// Order says what to plant. Every machine of a run gets the same one, but for the directories.
// Other builds read it, so a field must keep its name and meaning.
type Order struct {
	Seed    [32]byte `json:"seed"`
	Records int      `json:"records"` // in all, beside those of Used
	// Blocks is how many tiny ones a record has on average.
	Blocks  float64  `json:"blocks"`
	Laptops []Laptop `json:"laptops"`
	Owners  []Writer `json:"owners"` // of the buckets that are made up
	Used    []Bucket `json:"used"`   // the workload's buckets
}

// Laptop is a host that has been provisioned, and has never run.
type Laptop struct {
	Seed [32]byte `json:"seed"`
	Dir  string   `json:"dir"` // empty if it is on another machine
}

// Writer is the seeds of a member and of one of their devices.
type Writer struct {
	Member [32]byte `json:"member"`
	Device [32]byte `json:"device"`
}

// Bucket is a bucket, and how many objects to plant in it.
type Bucket struct {
	Owner   Writer `json:"owner"`
	Name    string `json:"name"`
	Records int    `json:"records"`
}

// Result says what one machine has planted.
type Result struct {
	Records    int `json:"records"`
	Buckets    int `json:"buckets"`
	Partitions int `json:"partitions"`
	Largest    int `json:"largest"` // records in one bucket
	Copies     int `json:"copies"`  // of records, on this machine's laptops
	// Blocks counts the copies of blocks on those.
	Blocks int64 `json:"blocks"`
}

func (b Bucket) secret() identity.Secret { return phrase.Phrase(b.Owner.Member).Member() }

func (b Bucket) identity() record.Bucket {
	secret := b.secret()
	return record.Bucket{Owner: secret.Key(), Salt: seal.NewMember(secret).Salt(b.Name)}
}

// buckets lists all that get records, the largest first.
func (o Order) buckets() []Bucket {
	buckets := slices.Clone(o.Used)
	if o.Records > 0 {
		buckets = append(buckets, o.makeUp()...)
	}
	buckets = slices.DeleteFunc(buckets, func(b Bucket) bool { return b.Records == 0 })
	slices.SortStableFunc(buckets, func(a, b Bucket) int { return cmp.Compare(b.Records, a.Records) })
	return buckets
}

// makeUp divides the records among the buckets of members who send no requests.
func (o Order) makeUp() []Bucket {
	random := rand.New(rand.NewChaCha8(o.Seed))
	partitions := o.partitions(random)
	weights := make([]float64, max(1, fullBuckets*len(o.Laptops)/fullLaptops))
	total := 0.0
	for i := range weights {
		weights[i] = math.Pow(float64(i+1), -skew)
		total += weights[i]
	}
	var buckets []Bucket
	for i, weight := range weights {
		b := Bucket{Owner: o.Owners[i%len(o.Owners)], Records: int(math.Round(float64(o.Records) * weight / total))}
		secret := b.secret()
		owner, member := secret.Key(), seal.NewMember(secret)
		// A bucket's partition follows from its name, so try names until one falls in a partition that is to be full.
		for try := 0; ; try++ {
			b.Name = fmt.Sprintf("ballast-%d-%d", i, try)
			if partitions[record.Bucket{Owner: owner, Salt: member.Salt(b.Name)}.Partition()] {
				break
			}
		}
		buckets = append(buckets, b)
	}
	return buckets
}

// partitions picks as many as give each laptop its real number of seats. Those that the workload uses come first,
// since its requests would not notice the others.
func (o Order) partitions(random *rand.Rand) map[uint16]bool {
	var order []uint16
	for _, i := range random.Perm(len(o.Used)) {
		order = append(order, o.Used[i].identity().Partition())
	}
	for _, partition := range random.Perm(record.Partitions) {
		order = append(order, uint16(partition))
	}
	wanted := max(1, record.Partitions*len(o.Laptops)/fullLaptops)
	picked := map[uint16]bool{}
	for _, partition := range order {
		if len(picked) < wanted {
			picked[partition] = true
		}
	}
	return picked
}
