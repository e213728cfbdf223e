package udp

import (
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"
)

func TestAPortOutlastsItsSocket(t *testing.T) {
	for name, breakIt := range map[string]func(*Port){
		"a read fails":  func(p *Port) { p.socket().conn.SetReadDeadline(time.Unix(1, 0)) },
		"a write fails": func(p *Port) { p.wrote(p.socket(), os.NewSyscallError("sendmsg", syscall.EPIPE)) },
	} {
		t.Run(name, func(t *testing.T) {
			port, err := OpenPort("127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			heard, replaced, ended := make(chan netip.AddrPort, 1), make(chan error, 8), make(chan struct{})
			go func() {
				defer close(ended)
				port.Read(func(from netip.AddrPort, _ []byte, _ time.Time) { heard <- from }, func(_, failure error) { replaced <- failure })
			}()
			peer := listen(t, "127.0.0.1:0")
			for range 3 {
				breakIt(port)
				if err := <-replaced; err != nil {
					t.Fatal(err)
				}
				if peer.Write(port.LocalAddr(), []byte{1}); <-heard != peer.LocalAddr() {
					t.Error("heard another sender")
				}
				port.Write(peer.LocalAddr(), []byte{2})
				if got, err := peer.Await(port.LocalAddr()); err != nil || got[0] != 2 {
					t.Errorf("the peer got %v, %v", got, err)
				}
			}
			if err := port.Close(); err != nil {
				t.Error(err)
			}
			<-ended
		})
	}
}
