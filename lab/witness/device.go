package witness

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/lab/witness/client"
)

// This file has all that the witness knows of a node besides S3: the control API and the disk, as the manual gives them.

type controlFile struct {
	URL, Token string
	S3         string `json:"s3_endpoint"`
}

func (d Device) controlFile() (file controlFile, err error) {
	data, err := os.ReadFile(filepath.Join(d.Dir, "control.json"))
	if err == nil {
		err = json.Unmarshal(data, &file)
	}
	return file, err
}

// Control calls the device's control API, and decodes the reply unless into is nil. The status is zero if none came.
func (d Device) Control(ctx context.Context, method, path string, into any) (status int, err error) {
	file, err := d.controlFile()
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, file.URL+path, nil)
	if err != nil {
		return 0, err
	}
	req.Header.Set("Authorization", "Bearer "+file.Token)
	resp, err := (&http.Transport{DialContext: d.Dial, DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode/100 != 2 {
		err = fmt.Errorf("%s of %s: %s: %.200s", path, d.Name, resp.Status, body)
	}
	if err == nil && into != nil {
		err = json.Unmarshal(body, into)
	}
	return resp.StatusCode, err
}

// awaitListening waits for restarted gateways to take connections. Until then a client's failures are the fault's.
func (r *run) awaitListening(ctx context.Context, devices []int) {
	deadline := r.now() + serviceWithin
	for _, d := range devices {
		for r.clients[d] != nil && r.now() < deadline {
			conn, err := r.Devices[d].Dial(ctx, "tcp", strings.TrimPrefix(r.clients[d].Endpoint, "http://"))
			if err == nil {
				_ = conn.Close()
			}
			if err == nil || !pause(ctx, 100*time.Millisecond) {
				break
			}
		}
	}
}

func (r *run) dropCaches(ctx context.Context) {
	each(slices.AppendSeq(slices.Clone(r.local), maps.Values(r.owners)), 16, func(_, g int) {
		if _, err := r.Devices[g].Control(ctx, http.MethodPost, "/v1/cache/drop", nil); err != nil {
			r.find(noService, err.Error())
		}
	})
}

// locate returns the files that hold a key's current version, relative to a host's directory.
func (r *run) locate(ctx context.Context, gateway int, key string) (files []string, err error) {
	bucket, name, _ := strings.Cut(key, "/")
	var reply struct {
		Blocks []struct {
			ID     string
			Volume int
		}
	}
	status, err := r.Devices[r.through(gateway, key)].Control(ctx, http.MethodGet, "/v1/locate?"+url.Values{"bucket": {bucket}, "key": {name}}.Encode(), &reply)
	if status == http.StatusNotFound {
		return nil, nil
	}
	for _, b := range reply.Blocks {
		files = append(files, fmt.Sprintf("blocks/%02x/%s", b.Volume/64, b.ID))
	}
	return files, err
}

// spare names the file that a spare copy of a block would have.
func spare(file string) string { return "spares" + strings.TrimPrefix(file, "blocks") }

func (d Device) holds(file string) bool {
	_, err := os.Stat(filepath.Join(d.Dir, file))
	return d.Dir != "" && err == nil
}

// files lists the blocks on the device's disk.
func (d Device) files() []string {
	files, _ := fs.Glob(os.DirFS(d.Dir), "blocks/??/*-*")
	return files
}

// plaintext searches the device's directory and log, and returns the files that have a name, metadata or content in the clear.
func (d Device) plaintext() (found []string, searched int64) {
	for _, root := range []string{d.Dir, d.Log} {
		_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return nil //nolint:nilerr // a running host may remove files
			}
			data, _ := os.ReadFile(path)
			if searched += int64(len(data)); bytes.Contains(data, []byte(client.Marker)) || strings.Contains(path, client.Marker) {
				found = append(found, path)
			}
			return nil
		})
	}
	return found, searched
}
