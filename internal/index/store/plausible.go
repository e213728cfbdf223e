package store

import (
	"bytes"
	"encoding/binary"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
)

// plausible checks an entry of format 1, which has no checksum, against itself. table is the one that it goes to.
func plausible(table, key, value []byte) bool {
	switch {
	case bytes.Equal(table, hostTable):
		return codec.Unmarshal(value, new([]uint64)) == nil
	case bytes.Equal(table, recordsTable):
		return plausibleRecord(key, value)
	case bytes.Equal(table, statesTable):
		return plausibleState(key, value)
	}
	return len(key) >= prefixSize
}

// plausibleRecord leaves the signature to whoever copies or reads the record.
func plausibleRecord(key, value []byte) bool {
	if len(key) != recordKeySize || len(value) < stampSize {
		return false
	}
	number, item := splitRecord(key, value)
	entry := decodeBody(item).Record.Entry
	return number < 2*record.Partitions && (item.Key.Bucket == record.Releases || entry.Name == item.Key.Name && entry.Stamp == item.Stamp)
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
