# packaging/pack sets the variables, and runs nfpm in a folder with the files.
name: keyroute
arch: ${ARCH}
version: ${VERSION}
section: net
maintainer: The Keyroute contributors <contributors@keyroute.example>
description: Storage and backups on a cooperative's donated laptops
license: Apache-2.0 AND BSD-2-Clause
recommends: [xdg-utils]
contents:
  - { src: keyroute, dst: /usr/bin/keyroute }
  - { src: keyroute-restic, dst: /usr/bin/keyroute-restic }
  - { src: keyroute.desktop, dst: /usr/share/applications/keyroute.desktop }
  - { src: icon.svg, dst: /usr/share/icons/hicolor/scalable/apps/keyroute.svg }
  - { src: LICENSES.txt, dst: /usr/share/doc/keyroute/copyright }
