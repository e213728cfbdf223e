package record

import (
	"testing"

	"pgregory.net/rapid"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	owner, friend, stranger = identity.FromSeed([32]byte{1}), identity.FromSeed([32]byte{2}), identity.FromSeed([32]byte{3})
	bucket                  = Bucket{Owner: owner.Key()}
	object                  = Record{Entry: Entry{Name: Name{1}, Stamp: Stamp{Counter: 1}, Summary: []byte("s")}}
)

func permitFrom(issuer identity.Secret) *Permit {
	policy := Record{Entry: Entry{Stamp: Stamp{Counter: 1}}, Grants: []Grant{{Member: friend.Key(), Write: true}}}
	item, _ := Sign(issuer, bucket, policy, 1, nil)
	signed, _ := Decode(item.Body)
	return &signed.Issued[0]
}

func TestVerify(t *testing.T) {
	policy := Record{Entry: Entry{Stamp: Stamp{Counter: 1}}}
	for name, c := range map[string]struct {
		writer identity.Secret
		record Record
		permit *Permit
		change func(*Item)
		good   bool
	}{
		"the owner":           {writer: owner, record: object, good: true},
		"the owner's policy":  {writer: owner, record: policy, good: true},
		"a friend":            {writer: friend, record: object, permit: permitFrom(owner), good: true},
		"a friend's policy":   {writer: friend, record: policy, permit: permitFrom(owner)},
		"too many uploads":    {writer: owner, record: Record{Entry: object.Entry, Uploads: make([][16]byte, MaxUploads+1)}},
		"no permit":           {writer: friend, record: object},
		"another's permit":    {writer: stranger, record: object, permit: permitFrom(owner)},
		"a permit of its own": {writer: friend, record: object, permit: permitFrom(friend)},
		"another name":        {writer: owner, record: object, change: func(i *Item) { i.Key.Name[0]++ }},
		"another version":     {writer: owner, record: object, change: func(i *Item) { i.Stamp.Counter++ }},
		"another bucket":      {writer: owner, record: object, change: func(i *Item) { i.Key.Bucket[0]++ }},
	} {
		item, _ := Sign(c.writer, bucket, c.record, 1, c.permit)
		if c.change != nil {
			c.change(&item)
		}
		if _, err := Verify(item); (err == nil) != c.good {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzVerify(f *testing.F) {
	good, _ := Sign(friend, bucket, object, 1, permitFrom(owner))
	f.Add(good.Body)
	for i := range good.Body {
		flipped := append([]byte(nil), good.Body...)
		flipped[i] ^= 1
		f.Add(flipped)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		signed, err := Verify(Item{Key: good.Key, Stamp: good.Stamp, Body: body})
		if err == nil && string(body) != string(good.Body) {
			t.Fatalf("accepted %+v", signed)
		}
	})
}

func TestANameLiesInOneChildAtEachDepth(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		name := Name(rapid.SliceOfN(rapid.Byte(), 16, 16).Draw(t, "name"))
		var r Range
		for ; r.Splits(); r = r.Child(r.Branch(name)) {
			for i := range Fanout {
				if r.Child(i).Contains(name) != (i == r.Branch(name)) {
					t.Fatalf("child %d of %+v", i, r)
				}
			}
		}
		if r.First != name {
			t.Fatalf("ended at %+v", r)
		}
	})
}

// One byte of CBOR can stand for a permit of 128, and a seat decodes before it knows who may write.
func TestDecodeRefusesLongLists(t *testing.T) {
	body := codec.Marshal([]any{nil, 1, nil, nil, nil, make([]any, 1<<20), nil})
	if signed, err := Decode(body); err == nil {
		t.Fatalf("%d bytes became %d permits", len(body), len(signed.Issued))
	}
}
