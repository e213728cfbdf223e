package clientenv

import (
	"bytes"
	"os"
	"path/filepath"

	"keyroute.example/keyroute/internal/safefile"
)

// awsFunction adds what no variable can say for one account alone. It is left out where the member has an alias or
// a function of that name, and the eval keeps an alias from spoiling its syntax.
//
// The aws cli waits for ever, as it would not report a time-out, and is given the endpoint, which versions before 2.13
// do not take from the environment. A command that names a profile is for another account. It gets the trusted
// certificates in the variable that its profile's own ca_bundle outranks.
//
// A folder of small files needs 64 requests at once, as with rclone. Only a file can say so. The cli also reads settings
// from its file of credentials, which is not needed while the keys are in variables. So wideSettings stands in for that one,
// and the member's configuration is neither copied nor changed.
//
// keyroute_aws_wide says whether a command gets that file. It must move a folder to or from the gateway. And the file must
// hide nothing: the default profile has no s3 settings, and only keys among the credentials.
const awsFunction = `keyroute_aws_wide() {
  [ -f "${KEYROUTE_AWS_WIDE-}" ] && [ -z "${AWS_PROFILE-}${AWS_DEFAULT_PROFILE-}" ] || return 1
  [ "${AWS_ACCESS_KEY_ID-}" = "${RCLONE_CONFIG_KEYROUTE_ACCESS_KEY_ID-}" ] || return 1
  case " $* " in *" s3 "*) ;; *) return 1 ;; esac
  case " $* " in *" sync "* | *" --recursive "*) ;; *) return 1 ;; esac
  ! keyroute_aws_default "${AWS_CONFIG_FILE:-$HOME/.aws/config}" | grep -qi "^[[:space:]]*s3[[:space:]]*[=:]" &&
    ! keyroute_aws_default "${AWS_SHARED_CREDENTIALS_FILE:-$HOME/.aws/credentials}" | grep -qiv "^[[:space:]]*aws_"
}
keyroute_aws_default() {
  case $1 in "~/"*) set -- "$HOME/${1#??}" ;; esac
  [ ! -f "$1" ] || awk '/^[ \t]*\[/ { own = tolower($0) ~ /default[^a-z0-9]*\]/; next } own && /^[ \t]*[^#; \t\r]/' <"$1"
}
case $(command -v aws) in /*) eval 'aws() (
  for word; do case $word in --profile | --profile=*)
    [ -z "${AWS_CA_BUNDLE-}" ] || export REQUESTS_CA_BUNDLE="$AWS_CA_BUNDLE"
    keyroute_each keyroute_own
    exec env aws "$@" ;;
  esac; done
  if keyroute_aws_wide "$@"; then export AWS_SHARED_CREDENTIALS_FILE="$KEYROUTE_AWS_WIDE"; fi
  [ -z "${AWS_ENDPOINT_URL-}" ] ||
    set -- --endpoint-url "$AWS_ENDPOINT_URL" --cli-read-timeout 0 --cli-connect-timeout 0 "$@"
  exec env aws "$@"
)' ;; esac`

const wideSettings = "[default]\ns3 =\n  max_concurrent_requests = 64\n"

// WriteWide puts the aws cli's settings for folders in a node's directory, and returns their path for a Gateway.
func WriteWide(dir string) (string, error) {
	path, err := filepath.Abs(filepath.Join(dir, "aws-wide"))
	if err != nil {
		return "", err
	}
	if there, _ := os.ReadFile(path); bytes.Equal(there, []byte(wideSettings)) {
		return path, nil
	}
	return path, safefile.Write(path, []byte(wideSettings), 0o600)
}
