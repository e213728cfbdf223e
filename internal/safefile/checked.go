package safefile

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
)

// WriteChecked is Write for a private file that nobody edits. It appends a checksum.
func WriteChecked(path string, data []byte) error {
	return Write(path, binary.BigEndian.AppendUint32(data[:len(data):len(data)], crc32.ChecksumIEEE(data)), 0o600)
}

// ReadChecked returns what WriteChecked has written, or an error if that has changed.
func ReadChecked(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return nil, fmt.Errorf("%s is damaged", path)
	}
	return data[:end], nil
}
