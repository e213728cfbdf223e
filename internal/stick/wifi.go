package stick

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// mostNetworks fit the screen.
const mostNetworks = 12

// getOnline offers the Wi-Fi networks until the laptop is on any network, which may be by a cable.
func (m Machine) getOnline(ctx context.Context) error {
	return repeatUntil(ctx, m.IsOnline, func(ctx context.Context) error {
		return m.chooseWiFi(ctx, "Or plug in a network cable. Enter alone looks again.")
	})
}

// chooseWiFi makes one attempt to join a network. The system remembers one that it has joined.
func (m Machine) chooseWiFi(ctx context.Context, otherwise string) error {
	m.Show("Looking for Wi-Fi networks.")
	listed, err := m.output(ctx, "nmcli", "--terse", "--escape", "no", "--fields", "SSID", "device", "wifi", "list")
	if err != nil {
		listed = "" // a cable may still work
	}
	names, table := networksIn(listed)
	line, err := m.Ask(ctx, table, "Type the number of your Wi-Fi, or its name if it is not listed, and press Enter. "+otherwise)
	name := strings.TrimSpace(line)
	if err != nil || name == "" {
		return err
	}
	if number, err := strconv.Atoi(name); err == nil && number >= 1 && number <= len(names) {
		name = names[number-1]
	}
	password, err := m.Ask(ctx, "Type the password of "+name+", if it has one, and press Enter.",
		"It shows as you type, as the keys are laid out as in the USA.")
	if err != nil {
		return err
	}
	m.Show("Joining " + name + ".")
	command := []string{"nmcli", "device", "wifi", "connect", name}
	if password != "" {
		command = append(command, "password", password)
	}
	if !slices.Contains(strings.Split(listed, "\n"), name) {
		command = append(command, "hidden", "yes")
	}
	// A failed attempt leaves its settings behind, and the next would start from those.
	_, _ = m.output(ctx, "nmcli", "connection", "delete", "id", name)
	if said, failure := m.output(ctx, command...); failure != nil {
		_, err = m.Ask(ctx, "Could not join "+name+". Check the password.", said, "Press Enter.")
	}
	return err
}

// networksIn takes a name on each line, the strongest first.
func networksIn(listed string) (names []string, table string) {
	var rows []string
	for name := range strings.SplitSeq(listed, "\n") {
		if name != "" && !slices.Contains(names, name) && len(names) < mostNetworks {
			names = append(names, name)
			rows = append(rows, fmt.Sprintf("  %2d  %s", len(names), printable(name)))
		}
	}
	if len(names) == 0 {
		return nil, "No Wi-Fi was found. Some laptops have a switch for it."
	}
	return names, strings.Join(rows, "\n")
}
