package spare

import (
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/fade"
	"keyroute.example/keyroute/internal/placement"
)

const (
	// Copying a kind of upload takes days, so its reads are remembered for a week. One upload is copied in minutes.
	kindMemory, uploadMemory = 7 * 24 * time.Hour, 24 * time.Hour
	// An upload becomes popular once its reads count for popularReads, and ends being so at a quarter of that.
	popularReads = 12
	// maxWatched bounds the uploads whose reads are counted.
	maxWatched = 4096
	// A large upload has few copies, so its sponsor hears of about twice as many of its reads. Each counts as largeRead.
	largeRead = 0.5
)

// demand is how a sponsor's volumes are read. The sponsor's lock guards it.
type demand struct {
	kinds   [placement.Kinds]fade.Sum
	uploads map[block.UploadID]*interest
	// unreported reads have come since the last report, which counted reported.
	unreported, reported float64
}

type interest struct {
	reads   fade.Sum
	popular bool
	news    float64 // the reads at which the tally should hear of it again at once
}

// note counts a read, and reports whether its upload has just become popular, or twice as popular.
func (d *demand) note(in *survey, upload block.UploadID, blockSize int) (urgent bool) {
	weight := 1.0
	if _, large := in.large[upload]; large {
		weight = largeRead
		if d.uploads[upload] == nil && len(d.uploads) < maxWatched {
			d.uploads[upload] = &interest{}
		}
		if i := d.uploads[upload]; i != nil && i.reads.Add(weight, uploadMemory) >= popularReads && !i.popular {
			i.popular = true
			d.kinds[in.large[upload]].Add(-popularReads, kindMemory) // its reads say nothing of the rest of its kind
			d.kinds[in.large[upload].Popular()].Add(popularReads, kindMemory)
		}
	}
	kind := in.kindOf(upload, blockSize)
	if i := d.uploads[upload]; d.popular(upload) {
		kind = kind.Popular()
		if reads := i.reads.Value(uploadMemory); reads > i.news {
			i.news, urgent = 2*reads, true
		}
	}
	d.kinds[kind].Add(weight, kindMemory)
	d.unreported += weight
	return urgent
}

// news reports whether enough has been read since the last report to be worth another.
func (d *demand) news() bool { return d.unreported > 2+d.reported/4 }

// report returns the reads of each kind, and forgets the uploads that nobody reads any more.
func (d *demand) report() map[placement.Kind]int64 {
	reads := map[placement.Kind]int64{}
	d.unreported, d.reported = 0, 0
	for kind := range d.kinds {
		if n := d.kinds[kind].Value(kindMemory); n >= 0.5 {
			reads[placement.Kind(kind)], d.reported = int64(n+0.5), d.reported+n
		}
	}
	for upload, i := range d.uploads {
		n := i.reads.Value(uploadMemory)
		if i.popular = i.popular && n >= popularReads/4; n < largeRead/2 {
			delete(d.uploads, upload)
		}
	}
	return reads
}

func (d *demand) popular(upload block.UploadID) bool {
	i := d.uploads[upload]
	return i != nil && i.popular
}
