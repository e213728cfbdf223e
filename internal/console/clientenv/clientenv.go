// Package clientenv writes the shell commands with which the aws cli, rclone and restic reach a member's gateway.
//
// They run in a shell that has the member's other settings. So they overrule each of those that would send data
// elsewhere, and they change for other accounts no more than they must.
package clientenv

import (
	"cmp"
	"net/url"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/s3"
	"keyroute.example/keyroute/internal/shell"
)

// Shell is a language to write in.
type Shell int

// The shells.
const (
	POSIX Shell = iota
	PowerShell
)

// Gateway is what clients must know of one.
type Gateway struct {
	Endpoint string
	Key      config.S3Key
	// Trust gives the path of a file with the gateway's certificate and those in the named files, or the system's if
	// none is named. It is nil without TLS.
	Trust func(files []string) (string, error)
	// Wide is the result of WriteWide. If it is empty, the aws cli keeps its ten requests at once.
	Wide string
}

// awsAttempts is for a fault of the aws cli: it exits with 0 if a request's last try times out or loses its
// connection. After a crash the further tries are refused, which it does report.
const awsAttempts = "10"

// remember keeps the member's own values of the variables that every Amazon client reads, before they are replaced.
// It leaves them in the shell, so that no other account's secret is printed. A second eval does not take Keyroute's
// values for the member's, in this shell or a child of it. keyroute_own puts one back, for another account.
const remember = `keyroute_each() {
  for keyroute_name in ENDPOINT_URL ENDPOINT_URL_S3 IGNORE_CONFIGURED_ENDPOINT_URLS ACCESS_KEY_ID SECRET_ACCESS_KEY \
    SESSION_TOKEN SECURITY_TOKEN REGION DEFAULT_REGION MAX_ATTEMPTS CA_BUNDLE; do "$1" "AWS_$keyroute_name"; done
}
keyroute_save() { eval "export KEYROUTE_OWN_$1=\"\${KEYROUTE_OWN_$1-\${$1-}}\""; }
keyroute_own() { unset "$1"; eval "[ -z \"\${KEYROUTE_OWN_$1-}\" ] || export $1=\"\$KEYROUTE_OWN_$1\""; }
keyroute_each keyroute_save`

// Script returns the commands. getenv reads the environment that they will change.
func (s Shell) Script(g Gateway, getenv func(string) string) (string, error) {
	w := &script{shell: s, gateway: g, getenv: getenv}
	if s == POSIX {
		w.line(remember)
	}
	w.variables()
	if s == POSIX {
		w.set("KEYROUTE_AWS_WIDE", g.Wide)
		w.line(awsFunction)
		w.line(rcloneFunction)
	}
	return w.text.String(), w.err
}

// Failure returns commands to print in place of a Script that could not be made. They fail, and in case the member's
// script goes on all the same, they leave its clients with no account: nothing can listen on port 0.
func (s Shell) Failure(getenv func(string) string) string {
	nowhere := Gateway{Endpoint: "http://127.0.0.1:0", Key: config.S3Key{ID: "none", Secret: "none"}}
	text, _ := s.Script(nowhere, getenv) // only Trust can fail
	if s == PowerShell {
		return text + "throw 'keyroute settings failed'\n"
	}
	return text + "false\n"
}

type script struct {
	shell   Shell
	gateway Gateway
	getenv  func(string) string
	text    strings.Builder
	err     error
}

func (w *script) variables() {
	endpoint, key := w.gateway.Endpoint, w.gateway.Key
	w.line("# aws s3 ls")
	w.set("AWS_ENDPOINT_URL", endpoint)
	w.set("AWS_ACCESS_KEY_ID", key.ID)
	w.set("AWS_SECRET_ACCESS_KEY", key.Secret)
	w.set("AWS_REGION", s3.Region)
	w.set("AWS_DEFAULT_REGION", s3.Region) // boto3 reads only this one
	w.set("AWS_MAX_ATTEMPTS", cmp.Or(w.getenv("AWS_MAX_ATTEMPTS"), awsAttempts))
	// Each of these two would outrank the endpoint, and the second can also be in the member's profile.
	w.unset("AWS_ENDPOINT_URL_S3")
	w.set("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "false")
	// Another account's token would end up in presigned links.
	w.unset("AWS_SESSION_TOKEN")
	w.unset("AWS_SECURITY_TOKEN")
	w.trust("AWS_CA_BUNDLE", oneFile(cmp.Or(w.getenv("AWS_CA_BUNDLE"), w.getenv("REQUESTS_CA_BUNDLE"))))

	w.line("# rclone lsd keyroute:")
	w.line("# To mirror, run `rclone sync`, and then again with --checksum: each finds changes that the other misses.")
	w.rcloneRemote()
	w.trust("RCLONE_CA_CERT", strings.FieldsFunc(w.getenv("RCLONE_CA_CERT"), isComma))

	w.line("# restic init")
	w.set("RESTIC_REPOSITORY", "s3:"+endpoint+"/"+cmp.Or(key.Bucket, "restic"))
	w.unset("RESTIC_REPOSITORY_FILE") // restic refuses to have both
	w.trust("RESTIC_CACERT", strings.FieldsFunc(w.getenv("RESTIC_CACERT"), isComma))

	w.line("# A proxy would see your files before they are encrypted.")
	w.bypassProxy("no_proxy", "NO_PROXY")
	w.bypassProxy("NO_PROXY", "no_proxy")
}

// rcloneRemote makes the remote "keyroute:".
//
// A variable for all of rclone's remotes outranks a remote's own setting, and the member's other remotes need it. Only
// a connection string outranks that in turn, so the remote is then an alias of one. It is not always so, as rclone
// before 1.55 knows no such strings.
func (w *script) rcloneRemote() {
	options := []struct{ name, value string }{
		{"provider", "Other"},
		{"endpoint", w.gateway.Endpoint},
		{"access_key_id", w.gateway.Key.ID},
		{"secret_access_key", w.gateway.Key.Secret},
		{"session_token", ""},
		{"download_url", ""},
	}
	const (
		chunkSize  = "8M"  // the aws cli can then move its uploads part by part
		copyCutoff = "50T" // beyond which it would copy in ranges that have to be read
	)
	w.set("RCLONE_CONFIG_KEYROUTE_CHUNK_SIZE", chunkSize)
	w.set("RCLONE_CONFIG_KEYROUTE_COPY_CUTOFF", copyCutoff)
	connection, outranked := ":s3,chunk_size="+chunkSize+",copy_cutoff="+copyCutoff, false
	for _, option := range options {
		variable := strings.ToUpper(option.name)
		if option.value != "" {
			w.set("RCLONE_CONFIG_KEYROUTE_"+variable, option.value)
		}
		connection += "," + option.name + `="` + strings.ReplaceAll(option.value, `"`, `""`) + `"`
		outranked = outranked || w.getenv("RCLONE_S3_"+variable) != ""
	}
	if w.getenv("RCLONE_HTTP_PROXY") != "" { // which takes no notice of no_proxy
		connection += `,override.http_proxy=""`
		outranked = true
	}
	if !outranked {
		w.set("RCLONE_CONFIG_KEYROUTE_TYPE", "s3")
		return
	}
	w.set("RCLONE_CONFIG_KEYROUTE_TYPE", "alias")
	w.set("RCLONE_CONFIG_KEYROUTE_REMOTE", connection+":")
}

func isComma(r rune) bool { return r == ',' }

func oneFile(path string) []string {
	if path == "" {
		return nil
	}
	return []string{path}
}

// trust adds the gateway to what a variable trusts, since the variable takes the place of the system's authorities.
func (w *script) trust(variable string, files []string) {
	if w.gateway.Trust == nil {
		return
	}
	path, err := w.gateway.Trust(files)
	w.err = cmp.Or(w.err, err)
	w.set(variable, path)
}

// bypassProxy adds the gateway to the member's own exceptions. Programs differ in which spelling they read first,
// and fall back on the other.
func (w *script) bypassProxy(variable, otherSpelling string) {
	exceptions := cmp.Or(w.getenv(variable), w.getenv(otherSpelling))
	if exceptions != "*" { // which means every host only when it stands alone
		at, _ := url.Parse(w.gateway.Endpoint) // the node made it
		hosts := strings.FieldsFunc(exceptions, isComma)
		for _, host := range []string{at.Hostname(), "localhost"} {
			if !slices.Contains(hosts, host) {
				hosts = append(hosts, host)
			}
		}
		exceptions = strings.Join(hosts, ",")
	}
	w.set(variable, exceptions)
}

func (w *script) line(text string) { w.text.WriteString(text + "\n") }

func (w *script) set(variable, value string) {
	if w.shell == PowerShell {
		w.line("$env:" + variable + " = '" + strings.ReplaceAll(value, "'", "''") + "'")
	} else {
		w.line("export " + variable + "=" + shell.Quote(value))
	}
}

func (w *script) unset(variable string) {
	if w.shell == PowerShell {
		w.line("$env:" + variable + " = $null")
	} else {
		w.line("unset " + variable)
	}
}
