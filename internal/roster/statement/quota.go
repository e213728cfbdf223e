package statement

// MaxQuota keeps every sum of quotas far from overflow.
const MaxQuota = MaxCapacity

// QuotaChange is what a SetQuota motion decides.
type QuotaChange struct {
	// Serial is one more than that of the change which was in force when this one was proposed.
	Serial uint32 `cbor:"1,keyasint"`
	Bytes  int64  `cbor:"2,keyasint"` // for each member; zero follows the cooperative's size
}

// Replaces orders changes without a clock, so that all nodes agree on which is in force. Of two that were proposed at
// once, the higher figure wins.
func (c QuotaChange) Replaces(other QuotaChange) bool {
	if c.Serial != other.Serial {
		return c.Serial > other.Serial
	}
	return c.Bytes > other.Bytes
}

func (c QuotaChange) valid() bool { return c.Serial > 0 && c.Bytes >= 0 && c.Bytes <= MaxQuota }
