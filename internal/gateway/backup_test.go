package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/holder"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/simnet"
	"keyroute.example/keyroute/internal/s3"
	"keyroute.example/keyroute/internal/s3/s3test"
)

// backupRun is the same files, sent or fetched all at once through each of some gateways. The holders and the lines are
// simulated, and the index is in memory.
type backupRun struct {
	*testing.T
	gateways []*object.Gateway
	files    int
	content  []byte
	network  *simnet.Network
}

// withBackup gives three homes' hosts and each member a line of so many Mbit/s. A host's downlink is wide.
func withBackup(t *testing.T, members, files int, hostMbit, memberMbit float64, test func(backupRun)) {
	synctest.Test(t, func(t *testing.T) {
		const hosts = 3
		b, network, everyone := backupRun{T: t, files: files, content: fixture.RandomBytes(1, 1_100_000)}, simnet.New(1), rostertest.New()
		b.network = network
		t.Cleanup(func() { time.Sleep(time.Minute); network.Close() })
		var admitted []roster.Device
		for i := range hosts + members {
			secret := fixture.SecretOf(i)
			d := roster.Device{Key: secret.Key(), Member: secret.Key()}
			line := simnet.NewHome(func(h *simnet.Home) { h.Up.Mbit, h.Down.Mbit = memberMbit, memberMbit })
			if i < hosts {
				d.Home, d.Capacity, d.Weight, line.Up.Mbit, line.Down.Mbit = rostertest.Home(i), 1<<30, 1<<30, hostMbit, 100
			}
			admitted = append(admitted, d)
			everyone.Set(admitted...)
			device := network.Add(d.Key, line)
			node := rpc.New(rpc.Config{Network: device.Boot(), Gate: roster.Gate(everyone)})
			t.Cleanup(func() { _ = node.Close() })
			if i < hosts {
				network.Locked(func() { network.Neighbours = append(network.Neighbours, device) })
				disk, err := store.Open(store.Config{Dir: t.TempDir(), Capacity: d.Capacity, Sync: func(*os.File) error { return nil }})
				fixture.Must(t, err)
				t.Cleanup(func() { _ = disk.Close() })
				holder.New(holder.Config{Store: disk, Endpoint: node, Roster: everyone, Secret: secret})
				continue
			}
			g := objecttest.NewHosts().Gateway(secret)
			g.Device = d.Key
			g.Blocks, _ = newBlocks(Config{Secret: secret, Endpoint: node, Roster: everyone})
			fixture.Must(t, g.CreateBucket(t.Context(), "photos"))
			b.gateways = append(b.gateways, g)
		}
		time.Sleep(10 * time.Second)
		test(b)
	})
}

// client returns a way to send one request for a file through a gateway.
func (b backupRun) client(i int, method string, header http.Header) func(file int) *httptest.ResponseRecorder {
	key := config.S3Key{ID: "id", Secret: "secret"}
	handler := s3.New(s3.Config{Store: b.gateways[i], Keys: func(string) (config.S3Key, error) { return key, nil }})
	return func(file int) (w *httptest.ResponseRecorder) {
		var body []byte
		if method == http.MethodPut {
			body = b.content
		}
		r := httptest.NewRequest(method, fmt.Sprintf("http://localhost/photos/%d/%d", i, file), bytes.NewReader(body))
		w = httptest.NewRecorder()
		r.Header = header.Clone()
		s3test.Sign(b, r, key, time.Now())
		defer func() {
			if recover() != nil { // the connection would be broken
				w.Code = 0
			}
		}()
		handler.ServeHTTP(w, r)
		return w
	}
}

// run tries a request again only after a SlowDown: once for a member who is alone, and twice for several, as the aws cli does.
func (b backupRun) run(method string, header http.Header) {
	var requests sync.WaitGroup
	most := 2
	if len(b.gateways) > 1 {
		most = 3
	}
	for i := range b.gateways {
		try := b.client(i, method, header)
		for file := range b.files {
			requests.Go(func() {
				w := try(file)
				for tries := 1; tries < most && w.Code != http.StatusOK && bytes.Contains(w.Body.Bytes(), []byte("SlowDown")); tries++ {
					w = try(file)
				}
				if w.Code != http.StatusOK || method == http.MethodGet && !bytes.Equal(w.Body.Bytes(), b.content) {
					b.Errorf("%s of file %d through gateway %d: %d %.200q", method, file, i, w.Code, w.Body)
				}
			})
		}
	}
	requests.Wait()
}

// waysToSend has a client that sends its body at once, and one that waits to be invited.
var waysToSend = []http.Header{{}, {"Expect": {"100-continue"}, "User-Agent": {"backup"}}}

func TestABackupThatFillsANarrowLineLosesNoFile(t *testing.T) {
	for _, header := range waysToSend {
		withBackup(t, 1, 10, 20, 1, func(b backupRun) { b.run(http.MethodPut, header) })
	}
}

func TestARestoreThatFillsANarrowLineLosesNoFile(t *testing.T) {
	withBackup(t, 1, 10, 20, 1, func(b backupRun) {
		for file := range b.files {
			_, err := b.gateways[0].Put(b.Context(), "photos", fmt.Sprint("0/", file), nil, object.Body{Reader: bytes.NewReader(b.content), Size: int64(len(b.content))})
			fixture.Must(b, err)
		}
		b.run(http.MethodGet, http.Header{})
	})
}

func TestTenBackupsAndRestoresWithHostsOnNarrowLinesLoseNoFile(t *testing.T) {
	withBackup(t, 10, 6, 1, 20, func(b backupRun) {
		if b.run(http.MethodPut, http.Header{}); !b.Failed() {
			b.run(http.MethodGet, http.Header{})
		}
	})
}
