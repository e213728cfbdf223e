package stick

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"keyroute.example/keyroute/internal/claim"
	"keyroute.example/keyroute/internal/safefile"
)

// The node's index and releases lie beside its blocks. They get a tenth of the disk, and this.
const spareBytes = 1e9

// getClaimed shows a code until a keeper has claimed the laptop with it.
func (m Machine) getClaimed(ctx context.Context, name string) error {
	if err := m.getOnline(ctx); err != nil {
		return err
	}
	free, err := safefile.FreeSpace(m.path(dataDir))
	if err != nil {
		return err
	}
	gift := fmt.Sprintf("%dMB", (free-free/10-spareBytes)/1e6)
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	printed, wait := m.start(waiting, asNode("donate", "--unclaimed", "--device", name, "--disk", gift))
	defer printed.Close()
	code, err := readCode(printed)
	if err != nil {
		return err
	}
	go func() {
		_, _ = io.Copy(io.Discard, printed) // until it has been claimed, or has failed
		stop()
	}()

	for err == nil {
		var line string
		line, err = m.Ask(waiting, name+" waits for its keeper. Its code is", "        "+code.String(),
			"On your own computer, on this network, open your Keyroute page. Choose Devices, then Add donated laptops, "+
				"and type the code.", "To join another Wi-Fi, type W and press Enter.")
		if word(line) == "w" {
			err = m.chooseWiFi(waiting, goBack)
		}
	}
	if waiting.Err() == nil {
		return err
	}
	return wait()
}

// readCode fails with all that was printed, if no line of that is a code.
func readCode(printed io.Reader) (claim.Code, error) {
	var said []string
	for lines := bufio.NewScanner(printed); lines.Scan(); {
		line := strings.TrimSpace(lines.Text())
		if codes, err := claim.ParseCodes(line); err == nil && codes[0].String() == line {
			return codes[0], nil
		}
		said = append(said, line)
	}
	return "", errors.New("the laptop cannot be claimed: " + strings.Join(said, " "))
}
