package port

import (
	"bufio"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
)

func open(t *testing.T, dir, address string) Sockets {
	t.Helper()
	s, err := Open(dir, address, slog.New(slog.DiscardHandler))
	if err != nil || s.loan == nil {
		t.Fatalf("%s was not borrowed: %v", address, err)
	}
	t.Cleanup(s.Close)
	return s
}

func request(t *testing.T, to net.Addr) net.Conn {
	t.Helper()
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", to.String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	fmt.Fprint(client, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
	return client
}

func TestARequestBetweenTwoNodesWaitsForTheSecond(t *testing.T) {
	dir := t.TempDir()
	defer Keep(dir)()
	first := open(t, dir, "127.0.0.1:0")
	first.Close()
	request(t, first.Listeners[0].Addr())
	taken, err := open(t, dir, "127.0.0.1:0").Listeners[0].Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	if line, err := bufio.NewReader(taken).ReadString('\n'); !strings.HasPrefix(line, "GET /") {
		t.Errorf("the second node reads %q, %v", line, err)
	}
}

// No other test listens at these addresses, so none can take the port in between.
func TestAKeeperFollowsANewAddressAndLeavesTheOld(t *testing.T) {
	dir := t.TempDir()
	stop := Keep(dir)
	defer stop()
	first := open(t, dir, "127.0.77.1:0")
	old := first.Listeners[0].Addr().String()
	first.Close()
	open(t, dir, old).Close() // another setting, for the same port
	last := open(t, dir, "127.0.77.2:0")
	if answers(t.Context(), old) {
		t.Error("the old address is still open")
	}
	last.Close()
	if stop(); answers(t.Context(), last.Listeners[0].Addr().String()) {
		t.Error("the port outlasts its keeper")
	}
}
