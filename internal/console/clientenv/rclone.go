package clientenv

// rcloneFunction is to rclone what awsFunction is to the aws cli.
//
// rclone's remote has variables of its own. Another remote with env_auth would take those of the aws cli, and copy
// to the gateway what the member believes to be elsewhere. With its usual ten tries, rclone spends minutes on each
// file whose laptops sleep while readable ones wait. It still goes over the files that failed twice more at the end.
//
// It fetches a file in one stream. Its ranges carry no condition, so several could be of different versions.
//
// A small file costs round trips and hardly any bytes, so it takes 64 at once to fill a line. The gateway knows its
// line, and lets them go as fast as that allows. On a slow one they wait for longer than rclone would, so its time-out
// is off. The gateway itself ends a request that makes no progress.
//
// keyroute_wide says whether a command gets those settings. They hold for all of its remotes, so it must name no
// other. And rclone keeps the parts of a file of over 200 MiB in memory, so its folders must have few of those.
const rcloneFunction = `keyroute_wide() {
  keyroute_batch=false
  for word; do case $word in
    keyroute:*) ;;
    *:*) return 1 ;;
    copy | sync | move | check | delete | purge) keyroute_batch=true ;;
    *) [ ! -d "$word" ] || [ "$(keyroute_large "$word")" -lt 8 ] || return 1 ;;
  esac; done
  $keyroute_batch
}
keyroute_large() { (CDPATH= cd -- "$1" && find . -type f -size +409600) 2>/dev/null | head -n 8 | wc -l; }
case $(command -v rclone) in /*) eval 'rclone() (
  [ "${AWS_ACCESS_KEY_ID-}" != "${RCLONE_CONFIG_KEYROUTE_ACCESS_KEY_ID-}" ] || keyroute_each keyroute_own
  for word; do case $word in keyroute:*)
    if keyroute_wide "$@"; then
      export RCLONE_TRANSFERS="${RCLONE_TRANSFERS:-64}" RCLONE_CHECKERS="${RCLONE_CHECKERS:-128}" \
        RCLONE_TIMEOUT="${RCLONE_TIMEOUT:-0}" RCLONE_BUFFER_SIZE="${RCLONE_BUFFER_SIZE:-2M}"
    fi
    export RCLONE_LOW_LEVEL_RETRIES="${RCLONE_LOW_LEVEL_RETRIES:-2}" RCLONE_TRANSFERS="${RCLONE_TRANSFERS:-8}" \
      RCLONE_MULTI_THREAD_STREAMS="${RCLONE_MULTI_THREAD_STREAMS:-1}"
    break ;;
  esac; done
  exec env rclone "$@"
)' ;; esac`
