package migrate

import (
	"bytes"
	"encoding/binary"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
)

// A key begins with its partition, and a record's value with its stamp.
const prefixSize, stampSize = 2, 16

// plausible checks an entry of format 1, which has no checksum, against itself. table is the one that it goes to.
func plausible(table string, key, value []byte) bool {
	switch table {
	case hostTable:
		return codec.Unmarshal(value, new([]uint64)) == nil
	case recordsTable:
		return plausibleRecord(key, value)
	case statesTable:
		return plausibleState(key, value)
	}
	return len(key) >= prefixSize
}

// plausibleRecord leaves the signature to whoever copies or reads the record.
func plausibleRecord(key, value []byte) bool {
	const nameAt = prefixSize + len(record.BucketID{})
	if len(key) != nameAt+len(record.Name{}) || len(value) < stampSize || binary.BigEndian.Uint16(key) >= 2*record.Partitions {
		return false
	}
	if record.BucketID(key[prefixSize:]) == record.Releases {
		return true
	}
	stamp := record.Stamp{Counter: binary.BigEndian.Uint64(value), Tie: binary.BigEndian.Uint64(value[8:])}
	signed, _ := record.Decode(value[stampSize:]) // one that has rotted has no name
	return signed.Record.Entry.Name == record.Name(key[nameAt:]) && signed.Record.Entry.Stamp == stamp
}

// plausibleState uses that a state has its epoch twice, the second time as the head of its chain.
func plausibleState(key, value []byte) bool {
	var state seat.State
	if len(key) != prefixSize || codec.Unmarshal(value, &state) != nil {
		return false
	}
	if len(state.Chain) == 0 && !state.Known() {
		return true
	}
	config, next := state.Config, state.Accepted
	founding := seat.Config{Partition: config.Partition, Generation: 1}
	for _, founder := range config.Keys() {
		founding.Seats = append(founding.Seats, seat.Seat{Key: founder})
	}
	return config.Partition == binary.BigEndian.Uint16(key) && bytes.Equal(codec.Marshal(config), codec.Marshal(state.Chain.Head(founding))) &&
		(next == nil || next.Link.Config.Partition == config.Partition && next.Link.Config.Epoch == config.Epoch+1)
}
