package mesh

import (
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/tcp"
	"keyroute.example/keyroute/mesh/udp"
)

func TestCallsThatArePassedOnKeepToTheLimit(t *testing.T) {
	const limit, seconds = 1e6, 10
	conn, err := udp.OpenPort("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for gap, want := range map[time.Duration]float64{time.Millisecond: limit, 8 * time.Millisecond: limit / 2} {
		o := outbox{conn: conn, streams: tcp.New(t.Context(), nil), pacer: pace.New(limit), now: time.Now(), receiving: true}
		o.limiter = limiter{bits: limit, timer: time.NewTimer(time.Hour)}
		for range seconds * time.Second / gap {
			o.now = o.now.Add(gap)
			o.passCalls()
			o.Transmit(conn.LocalAddr(), pace.Index, make([]byte, 500-headerSize(conn.LocalAddr())))
			o.flush()
		}
		if sent := float64(o.pacer.Sent(pace.Index)) * 8 / seconds; sent < 0.95*want || sent > 1.05*want {
			t.Errorf("with a call every %v, it sends %v bits a second, want %v", gap, sent, want)
		}
	}
}
