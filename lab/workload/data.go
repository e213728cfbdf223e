package workload

import (
	"fmt"
	"strconv"
)

// None stands in for the index of a key, bucket or device that does not apply.
const None = -1

// Bucket is one S3 bucket.
type Bucket struct {
	Name    string
	Dataset int
	Owner   int // the only gateway that uses it, or None
	Creator int // the gateway that creates it
	Absent  int // a key in it that is never written
	Planted int // how many objects it has before the first start; PlantedName names them
	// GuestName is what other members than the creator call it. It is set once they have accepted the bucket.
	GuestName string
}

// NameAt is the bucket's name at a gateway.
func (b Bucket) NameAt(gateway int) string {
	if b.GuestName == "" || gateway == b.Creator {
		return b.Name
	}
	return b.GuestName
}

// Key is one S3 key. KeyName gives its name.
type Key struct{ Bucket int }

// Object is a preloaded object.
type Object struct {
	Size    int64
	Gateway int // that uploads it
}

// WriteID names one version of an object and determines its content. Zero means no object.
type WriteID uint32

// PreloadID is the version that is preloaded under key, or zero if there is none.
func (p *Plan) PreloadID(key int) WriteID {
	if key >= len(p.Objects) {
		return 0
	}
	return WriteID(key + 1)
}

// RequestID is the version that a put or multipart request stores.
func (p *Plan) RequestID(request int) WriteID { return WriteID(len(p.Objects) + request + 1) }

// WriteSize returns the size of a version, and whether the plan has such a version.
func (p *Plan) WriteSize(id WriteID) (int64, bool) {
	i, objects := int64(id)-1, int64(len(p.Objects))
	inJobs := i - objects - int64(len(p.Requests))
	switch {
	case i < 0 || inJobs >= int64(len(p.jobWrites)):
		return 0, false
	case inJobs >= 0:
		return p.jobWrites[inJobs], true
	case i < objects:
		return p.Objects[i].Size, true
	}
	r := p.Requests[i-objects]
	return r.Size, p.Workload.Streams[r.Stream].Op.Stores()
}

// Multiplying by an odd number permutes the 32-bit integers. It scatters new keys among old ones in a
// listing, and a name can be turned back into its index without a table.
const scatter, gather uint32 = 0x9e3779b1, 0x0e8b2f51

// KeyOrder sorts keys as their names do.
func KeyOrder(key int) uint32 { return uint32(key) * scatter }

// KeyName is the S3 name of a key.
func KeyName(key int) string { return fmt.Sprintf("%08x-%s.bin", KeyOrder(key), Marker) }

// FindKey is the inverse of KeyName.
func (p *Plan) FindKey(name string) (int, bool) {
	if len(name) < 8 || name[8:] != "-"+Marker+".bin" {
		return None, false
	}
	order, err := strconv.ParseUint(name[:8], 16, 32)
	key := uint32(order) * gather
	if err != nil || key >= uint32(len(p.Keys)) {
		return None, false
	}
	return int(key), true
}

// Path is bucket/key, for messages.
func (p *Plan) Path(key int) string { return p.Buckets[p.Keys[key].Bucket].Name + "/" + KeyName(key) }

func (p *Plan) addKey(bucket int) int {
	p.Keys = append(p.Keys, Key{Bucket: bucket})
	return len(p.Keys) - 1
}

func (p *Plan) planData() {
	for i, d := range p.Workload.Datasets {
		r := p.Rand("dataset", d.Name)
		gateways := p.among(shuffled(r, p.Gateways), d.From)
		first, count := len(p.Buckets), int(d.Buckets)
		if d.Buckets == Private {
			count = len(gateways)
		}
		for n := range count {
			b := Bucket{Name: fmt.Sprintf("%s-%d-%d", Marker, i, n), Dataset: i, Owner: None, Creator: gateways[n%len(gateways)]}
			b.Planted = d.Planted / count
			if d.Buckets == Private {
				b.Owner = b.Creator
			}
			p.Buckets = append(p.Buckets, b)
		}
		// The requests of a private data set follow its objects, so a busy member has more of those.
		turns := p.turns(gateways)
		for n := range d.Objects {
			uploader, bucket := turns[n%len(turns)], n%count
			if d.Buckets == Private {
				bucket = uploader
			}
			p.addKey(first + bucket)
			p.Objects = append(p.Objects, Object{Size: d.Size.draw(r), Gateway: gateways[uploader]})
		}
	}
	for i := range p.Buckets {
		p.Buckets[i].Absent = p.addKey(i)
	}
}
