package control

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"

	"keyroute.example/keyroute/internal/files"
	"keyroute.example/keyroute/internal/node"
)

// These read this device's disk, so only its owner may use them.
const storeFromDiskPath = "/v1/disk/store"

var (
	_ = post("/v1/disk/list", Everything, withFiles((*files.Service).ListDisk))
	_ = post("/v1/disk/subfolder", Everything, withFiles((*files.Service).ListSubfolder))
	_ = Declare("/v1/disk/find", Everything, func(ctx context.Context, _ Site, name string) (string, error) {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", err
		}
		return files.FindFolder(ctx, home, name), nil
	})
	_ = stream(http.MethodPost, "/v1/disk/read", Everything, readFromDisk)
	_ = streamAt(http.MethodPost, storeFromDiskPath, Everything, storeFromDisk)
)

// readFromDisk lets the page make a photo's thumbnail without fetching the photo back from the laptops.
func readFromDisk(n *node.Node, w http.ResponseWriter, r *http.Request) {
	path, err := readRequest[string](r)
	if err == nil && n.Gateway == nil {
		err = errNoGateway
	}
	if err != nil {
		refuse(w, err)
		return
	}
	file, err := n.Gateway.Files.OpenOnDisk(path)
	if err != nil {
		refuse(w, err)
		return
	}
	defer file.Close()
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = io.Copy(w, file) // a thumbnail that fails is made again another day
}

type diskUpload struct {
	files.Path
	From    string `json:"from"`
	Replace bool   `json:"replace"`
	Over    string `json:"over"`
}

// diskStored also has what an upload from the browser gets in its reply's head.
type diskStored struct {
	File    files.File `json:"file"`
	Status  int        `json:"status,omitempty"`
	TakenBy string     `json:"taken_by,omitempty"`
}

// storeFromDisk reports like a job whose steps are bytes.
func storeFromDisk(site Site, w http.ResponseWriter, r *http.Request) {
	n := site.Node
	q, err := readRequest[diskUpload](r)
	if err == nil && n.Gateway == nil {
		err = errNoGateway
	}
	if err != nil {
		refuse(w, err)
		return
	}
	report(w, func(progress func(int64)) (diskStored, error) {
		// A write that has failed may still be reading its body, and must not write into the reply then.
		var mu sync.Mutex
		ended := false
		untilEnded := func(bytes int64) {
			mu.Lock()
			defer mu.Unlock()
			if !ended {
				progress(bytes)
			}
		}
		upload := files.Upload{Path: q.Path, Replace: q.Replace, Over: q.Over}
		file, err := site.files().StoreFromDisk(r.Context(), upload, q.From, untilEnded)
		mu.Lock()
		defer mu.Unlock()
		ended = true
		if err == nil {
			return diskStored{File: file}, nil
		}
		err = blame(n, err)
		taken, _ := errors.AsType[files.Taken](err)
		return diskStored{Status: meaningOf(err).status, TakenBy: taken.ETag}, err
	})
}
