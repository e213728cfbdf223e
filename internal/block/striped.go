package block

// A striped upload is cut into stripes, and each of those is kept as slices, rows and a manifest. Package stripe has
// the rules. All are blocks of the upload, and their numbers say which is which: the highest bit is set, the lowest
// six are the block's index in its stripe, and the rest are the stripe's number.

// The shape of a stripe.
const (
	Slices  = 16
	MaxRows = 40
	// MaxStripe is the sealed size of every stripe but an upload's last: 8 MiB of plaintext.
	MaxStripe = 8 * MaxSize
)

const (
	stripedBit = 1 << 31
	indexBits  = 6
	// Slices have the first indexes, and rows the next.
	wholeIndex, manifestIndex = 62, 63
)

// StripeID names a whole stripe. Reads ask for it, but no host keeps a block of that name.
func StripeID(partition uint16, upload UploadID, number uint32) ID {
	return ID{Partition: partition, Upload: upload, Seq: stripedBit | number<<indexBits | wholeIndex}
}

// IsStriped reports whether the ID belongs to a stripe.
func (id ID) IsStriped() bool { return id.Seq&stripedBit != 0 }

// IsStripe reports whether the ID is a StripeID.
func (id ID) IsStripe() bool { return id.IsStriped() && id.index() == wholeIndex }

// IsSlice reports whether the block has a sixteenth of a stripe's chunks.
func (id ID) IsSlice() bool { return id.IsStriped() && id.index() < Slices }

// IsRow reports whether the block is a row of a stripe's code.
func (id ID) IsRow() bool {
	return id.IsStriped() && id.index() >= Slices && id.index() < Slices+MaxRows
}

// IsManifest reports whether the block lists the headers of a stripe's slices and rows.
func (id ID) IsManifest() bool { return id.IsStriped() && id.index() == manifestIndex }

// Stripe, Slice, Row and Manifest name other parts of the same stripe.
func (id ID) Stripe() ID { return id.withIndex(wholeIndex) }

// Slice is described at Stripe.
func (id ID) Slice(number int) ID { return id.withIndex(number) }

// Row is described at Stripe.
func (id ID) Row(number int) ID { return id.withIndex(Slices + number) }

// Manifest is described at Stripe.
func (id ID) Manifest() ID { return id.withIndex(manifestIndex) }

// RowNumber undoes Row.
func (id ID) RowNumber() int { return id.index() - Slices }

// Position is how far into its upload a block lies: its own number, or else its stripe's.
func (id ID) Position() uint32 {
	if id.IsStriped() {
		return (id.Seq &^ stripedBit) >> indexBits
	}
	return id.Seq
}

func (id ID) index() int { return int(id.Seq % (1 << indexBits)) }

func (id ID) withIndex(index int) ID {
	id.Seq = id.Seq>>indexBits<<indexBits | uint32(index)
	return id
}
