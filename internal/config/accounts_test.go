package config

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestOnlyPeoplesAccountsAreCounted(t *testing.T) {
	const system = "root:x:0:0::/root:/bin/bash\nnobody:x:65534:65534::/:/bin/sh\nbuilder:x:30001:30000::/var/empty:/sbin/nologin\n"
	const ann = "ann:x:1000:1000::/home/ann:/bin/bash\n"
	for _, c := range []struct{ passwd, homes, want string }{
		{system + ann, "home/ann home/lost+found home/linuxbrew home/.ecryptfs", "ann"},
		{system + ann + "bob:x:1001:1001::/srv/bob:/bin/zsh\n", "home/ann", "ann bob"},
		{system + ann, "home/ann home/from-ldap", "ann from-ldap"},
		{"", "Users/Ann Users/Public Users/Default Users/Shared", "ann"},
		{"", "Users/Ann Users/Bob", "ann bob"},
	} {
		files := fstest.MapFS{"etc/passwd": {Data: []byte(c.passwd)}}
		for home := range strings.FieldsSeq(c.homes) {
			files[home+"/file"] = &fstest.MapFile{}
		}
		if got := strings.Join(people(files), " "); got != c.want {
			t.Errorf("%v: got %q", c, got)
		}
	}
}
