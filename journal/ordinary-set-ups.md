Packages: s3, config. Release: 0.5. Status: current.

# Proxies, links and unattended laptops

## Behind a proxy

boto3 and rclone were run through Debian's nginx 1.22, Caddy 2.6, HAProxy 2.6 and Apache 2.4, against the demo.

| Proxy | Before |
|---|---|
| Caddy, HAProxy | Worked |
| nginx and Apache at their defaults; nginx with the usual `Host $host`, which drops the port | Every request got "check the secret key" |
| nginx with `Host $http_host` | The same for metadata with an underscore, which nginx drops |

A signature covers the host. To take that from `X-Forwarded-Host` would have served Apache with no setting, but nginx sends none, and a gateway on another machine needs its names for its certificate anyway.
So one setting, `s3_names`, does both, and the refusal names it. With the manual's recipes, boto3 then listed, stored and fetched through all four, with 20 MB in parts and an odd key.
Slow lines were not tried through a proxy. That nginx takes an unasked interim answer for the final one is known of it, and was not seen here.

Two faults of the same kind were found by reading. A command that changed a linked `config.json` replaced the link. A link to a certificate on a disk that was not mounted was replaced by a new certificate.

## The lock on the lid

logind refuses that lock to a user with no session. A system service would get it, but would run the node as root. A file in `logind.conf.d` would ignore the lid even after the node is removed.
So a polkit rule gives one user two locks. A test asks a real polkit 122. Nothing ran under a real logind or desktop.
Before systemd 257 a lock on sleep does not bind the user who holds it, so such a desktop can still sleep the laptop (read).
