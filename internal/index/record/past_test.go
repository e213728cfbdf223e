package record

import (
	"testing"

	"keyroute.example/keyroute/mesh/identity"
)

func TestAKeptItemVerifiesOnlyInItsOwnPlace(t *testing.T) {
	owner := identity.Generate()
	bucket := Bucket{Owner: owner.Key()}
	item, err := Sign(owner, bucket, Record{Entry: Entry{Name: Name{9}, Stamp: Stamp{Counter: 7}}}, 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	since := Since{Generation: 1023<<48 + 255*RecoveryLeap + 40, Epoch: 1<<epochBits - 1}
	kept := Keep(item, since)
	signed, err := Verify(kept)
	if back := Unkeep(kept, signed); err != nil || kept.Since() != since || back.Key != item.Key || back.Stamp != item.Stamp {
		t.Fatalf("kept since %+v, of %+v: %v", kept.Since(), back.Key, err)
	}
	for what, spoil := range map[string]func(*Item){
		"name":      func(i *Item) { i.Key.Name[0]++ },
		"partition": func(i *Item) { i.Key.Bucket = Past((bucket.Partition() + 1) % Partitions) },
		"counter":   func(i *Item) { i.Stamp.Counter++ },
		"signature": func(i *Item) {
			forged := item
			forged.Body = append([]byte(nil), item.Body...)
			forged.Body[len(forged.Body)-1]++
			*i = Keep(forged, since)
		},
	} {
		spoilt := kept
		spoil(&spoilt)
		if _, err := Verify(spoilt); err == nil {
			t.Errorf("it verifies with another %s", what)
		}
	}
}

func TestAKeptItemHoldsTheGenerationOfASuccessor(t *testing.T) {
	since := Since{Generation: 1000<<54 + 12345<<24 + 31, Epoch: 7}
	stamp := since.Stamp()
	if got := (Item{Stamp: stamp}).Since(); got != since || stamp.Writes() != 1 {
		t.Fatalf("%+v has become %+v, and weighs %d", since, got, stamp.Writes())
	}
}
