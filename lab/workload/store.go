package workload

import "fmt"

const (
	// PlantedPrefix begins the name of every planted object. It sorts after all the names that requests use.
	PlantedPrefix = "zz/"
	// PlantedSize is the size that a planted object claims. Its bytes do not exist.
	PlantedSize = 150_000

	copies = 3
	// fullShare is how much of the laptops' disks three copies of a full store take.
	fullShare = 0.75
)

// PlantedName is the name of a bucket's i-th planted object, as in a copy of a home folder. Names sort as i does.
func PlantedName(i int) string {
	return fmt.Sprintf("%shome/projects-%04d/folder-%02d/photo-%02d-%08x.jpg", PlantedPrefix, i/10000, i/100%100, i%100, KeyOrder(i))
}

// planRoom shrinks the laptops' disks until the run's data fills them as a full store fills real ones. It counts all
// that the run will write: an evening adds next to nothing to a real store, so it must not fill this one.
func (p *Plan) planRoom() {
	var data, disks float64
	for _, o := range p.Objects {
		data += float64(o.Size)
	}
	for _, q := range p.Requests {
		data += float64(q.Size)
	}
	for _, size := range p.jobWrites {
		data += float64(size)
	}
	for _, laptop := range p.Laptops {
		disks += p.Devices[laptop].DiskGB
	}
	p.roomPerGB = copies * data / fullShare / disks
}

// Room is how many bytes of the run's data a laptop would have room for, if its disk were scaled down as the data is.
func (p *Plan) Room(device int) float64 {
	return p.Devices[device].DiskGB * min(p.roomPerGB, 1e9)
}
