package index

// The last write in each partition is what an old disk loses first. So its mark goes to a file before the write is
// acknowledged, in a slot of the partition's own. Nothing syncs that file, so the device's own power cut can lose it.

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/roster"
)

// slotBytes has room for a checksum, and then a lastWrite and its padding.
const slotBytes = 256

type lastWrite struct {
	_         struct{} `cbor:",toarray"`
	Successor roster.Hash
	Mark      storedMark
}

func slotsPath(marksPath string) string { return marksPath + ".last" }

func (c *Client) storeLastWrite(m storedMark) {
	slots := c.family.slots.Load()
	if slots == nil {
		return
	}
	var slot [slotBytes]byte
	copy(slot[crc32.Size:], codec.Marshal(lastWrite{Successor: successor.Of(c.roster.Current()).ID, Mark: m}))
	binary.BigEndian.PutUint32(slot[:], crc32.ChecksumIEEE(slot[crc32.Size:]))
	_, _ = slots.WriteAt(slot[:], int64(m.Key.Bucket.Partition())*slotBytes) // a full disk must not stop the device
}

// readSlots leaves out those that are unused or damaged.
func readSlots(marksPath string) (all []lastWrite) {
	data, _ := os.ReadFile(slotsPath(marksPath)) // without it the device only knows less
	for slot := range slices.Chunk(data, slotBytes) {
		if len(slot) < slotBytes || binary.BigEndian.Uint32(slot) != crc32.ChecksumIEEE(slot[crc32.Size:]) {
			continue
		}
		var last lastWrite
		if _, err := codec.UnmarshalFirst(slot[crc32.Size:], &last); err == nil {
			all = append(all, last)
		}
	}
	return all
}
