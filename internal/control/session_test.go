package control

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/files"
	"keyroute.example/keyroute/internal/node"
)

func TestAPassWorksOnceAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p passes
		first, second := p.issue(), p.issue()
		if p.spend("") || !p.spend(first) || p.spend(first) {
			t.Error("only an issued pass must work, and only once")
		}
		time.Sleep(passLife + time.Second)
		if p.spend(second) {
			t.Error("an old pass works")
		}
	})
}

func TestALinkOpensOneThingOfOneRunForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		address := Address{Secret: "this run's"}
		linkTo := func(key string) string {
			site := Site{Node: new(node.Node), server: &Server{address: address}}
			url, _ := makeLink(t.Context(), site, files.Download{Path: files.Path{Bucket: "b", Key: key}, ETag: "e"})
			return url
		}
		opens := func(at Address, url string) bool {
			_, err := at.readLink(httptest.NewRequest(http.MethodGet, url, nil))
			return err == nil
		}
		file, folder := linkTo("a"), linkTo("")
		_, signature, _ := strings.Cut(file, "&")
		other, _, _ := strings.Cut(folder, "&")
		if !opens(address, folder) || opens(address, other+"&"+signature) || opens(Address{Secret: "the next"}, file) {
			t.Error("a link must open just what this run has signed")
		}
		time.Sleep(folderLinkLife + time.Second)
		if opens(address, folder) || !opens(address, file) {
			t.Error("a folder's link must end first")
		}
		time.Sleep(fileLinkLife)
		if opens(address, file) {
			t.Error("a file's link does not end")
		}
	})
}
