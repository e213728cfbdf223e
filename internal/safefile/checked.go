package safefile

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"
)

// checksumWord begins the first line. Even with a bit flipped it begins no file of CBOR or JSON.
const checksumWord = "checksum "

func checked(data []byte) []byte {
	return fmt.Appendf(nil, "%s%08x\n%s", checksumWord, crc32.ChecksumIEEE(data), data)
}

// WriteChecked is Write for a private file of CBOR or JSON that nobody edits. It puts a line with a checksum first.
func WriteChecked(path string, data []byte) error { return Write(path, checked(data), 0o600) }

// ReadChecked returns what WriteChecked has written, or an error if that has changed. A file without the line, as
// earlier releases wrote, is returned as it is.
func ReadChecked(path string) ([]byte, error) {
	file, err := os.ReadFile(path)
	if err != nil || !bytes.HasPrefix(file, []byte(checksumWord)) {
		return file, err
	}
	if _, data, _ := bytes.Cut(file, []byte("\n")); bytes.Equal(file, checked(data)) {
		return data, nil
	}
	return nil, fmt.Errorf("%s is damaged", path)
}
