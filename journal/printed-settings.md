Packages: console. Release: 0.5. Status: current.

# Settings that run in somebody else's shell

`keyroute settings` was written for an empty environment. In a real one, `http_proxy` sent files in the clear to the proxy, `RCLONE_CA_CERT` broke every other HTTPS remote,
and with the node stopped the `eval` succeeded and set nothing. Each variable was then checked both ways: what can outrank it, and what else it reaches.

| Finding | Answer |
|---|---|
| The aws cli uses a proxy for loopback | The gateway joins `no_proxy` and `NO_PROXY`. A lone `*` stays alone, or Python would stop reading it as every host. |
| `AWS_ENDPOINT_URL_S3` and `ignore_configured_endpoint_urls` outrank the endpoint | Unset, and set to false |
| Another account's session token goes into presigned links | Unset |
| All three variables for a certificate replace the system's authorities | Each names a file with the gateway's certificate and whatever it trusted before. |
| rclone's tries and transfers applied to every remote | A shell function sets them for commands that name `keyroute:`. |
| `aws --profile work` went to the gateway | The function for `aws` drops the endpoint. |
| The cli's time-outs have no variable | The same function turns them off. |
| A failure prints nothing, and `eval ""` succeeds | It prints settings for port 0, and `false`. A stopped node is no failure. |

With the node paused for 215 s, the cli 2.36 was given a file of 7 MB, once each way. With the function, or with the ten tries alone, it stored the file. With neither it exited with 0, and stored nothing.

rclone's settings for one remote, such as `override.ca_cert`, have a dot, which no shell variable can. An `alias` remote could carry them, but only for recent versions.
Scripts named `aws` and `rclone` on the `PATH` would also work under `exec` and `timeout`, where functions do not. They were left out as too great a surprise.
PowerShell gets no functions, as none could be tried.

**Width.** Choosing rclone's transfers by the measured line was not built: a shell outlasts the line that it was opened on. The gateway paces them instead, and [the figures](copies-without-bytes.md#measurements) are beside those of copies.
