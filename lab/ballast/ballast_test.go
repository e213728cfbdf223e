package ballast

import "testing"

func TestTheStoreKeepsItsShapeAtAnySize(t *testing.T) {
	for _, c := range []struct{ laptops, partitions, largest int }{{800, 1024, 5_000_000}, {80, 102, 690_000}} {
		o := Order{Records: 62_500 * c.laptops, Laptops: make([]Laptop, c.laptops), Owners: []Writer{{}}}
		o.Used = []Bucket{{Name: "used"}}
		buckets := o.buckets()
		records, partitions := 0, map[uint16]bool{}
		for _, b := range buckets {
			records += b.Records
			partitions[b.identity().Partition()] = true
		}
		for what, pair := range map[string][2]int{
			"records": {records, o.Records}, "partitions": {len(partitions), c.partitions}, "largest": {buckets[0].Records, c.largest},
		} {
			if got, want := pair[0], pair[1]; got < want*97/100 || got > want*103/100 {
				t.Errorf("%d laptops: %s is %d, want about %d", c.laptops, what, got, want)
			}
		}
		if !partitions[o.Used[0].identity().Partition()] {
			t.Errorf("%d laptops: the workload's partition stays empty", c.laptops)
		}
	}
}
