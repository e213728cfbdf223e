version: "2"

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - gocheckcompilerdirectives
    - gocritic
    - nolintlint
    - unconvert
    - wastedassign
  settings:
    depguard:
      # Imports point down the layers of docs/contributors/README.md. Each layer's rule names those that may import it.
      rules:
        product:
          files: ["**/cmd/keyroute/*.go", "**/internal/**", "**/mesh/**", "!**/lab/**", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/lab, desc: the product never imports the lab }
            - { pkg: keyroute.example/keyroute/e2e, desc: the product never imports the test harness }
        outside:
          files: ["${base-path}/check/**"]
          deny:
            - { pkg: keyroute.example/keyroute, desc: the checker shares no code with what it checks }
        commands:
          files: ["**/internal/**", "!**/internal/{console,demo,launch,provision}/**", "!**/*test/*.go", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/demo, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/launch, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/console, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/provision, desc: a higher layer }
        actions:
          files: ["**/internal/**", "!**/internal/{console,demo,launch,provision,api}/**", "!**/*test/*.go", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/api, desc: a higher layer }
        routes:
          files: ["**/internal/**", "!**/internal/{console,demo,launch,provision,api,control}/**", "!**/*test/*.go", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/control, desc: a higher layer }
        wiring:
          files: ["**/internal/**", "!**/internal/{console,demo,launch,provision,api,control,node,gateway,host}/**", "!**/*test/*.go", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/node$, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/gateway, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/host, desc: a higher layer }
        status:
          files: ["**/internal/**", "!**/internal/{console,demo,launch,provision,api,control,node,gateway,host,status}/**", "!**/*test/*.go", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/status, desc: a higher layer }
        s3:
          files: ["**/internal/**", "!**/internal/{console,demo,launch,provision,api,control,node,gateway,host,status,backup,files,s3}/**", "!**/*test/*.go", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/s3, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/files, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/backup, desc: a higher layer }
        objects:
          files: ["**/internal/**", "!**/internal/{console,demo,launch,provision,api,control,node,gateway,host,status,backup,files,s3,object,bucket,seal,era}/**", "!**/*test/*.go", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/object, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/bucket, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/seal, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/era, desc: a higher layer }
        repair:
          files: ["**/internal/**", "!**/internal/{console,demo,launch,provision,api,control,node,gateway,host,status,backup,files,s3,object,bucket,seal,era,repair}/**", "!**/*test/*.go", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/repair, desc: a higher layer }
        storage:
          files: ["**/internal/**", "!**/internal/{console,demo,launch,provision,api,control,node,gateway,host,status,backup,files,s3,object,bucket,seal,era,repair,index,block,quota,placement,layout,traffic}/**", "!**/*test/*.go", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/index, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/block, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/quota, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/placement, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/layout, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/traffic, desc: a higher layer }
        membership:
          files: ["**/internal/**", "!**/internal/{console,demo,launch,provision,api,control,node,gateway,host,status,backup,files,s3,object,bucket,seal,era,repair,index,block,quota,placement,layout,traffic,presence,roster,upgrade}/**", "!**/*test/*.go", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/presence, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/roster, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/upgrade, desc: a higher layer }
        calls:
          files: ["**/internal/**", "!**/internal/{console,demo,launch,provision,api,control,node,gateway,host,status,backup,files,s3,object,bucket,seal,era,repair,index,block,quota,placement,layout,traffic,presence,roster,upgrade,rpc,health}/**", "!**/*test/*.go", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/rpc, desc: a higher layer }
            - { pkg: keyroute.example/keyroute/internal/health, desc: a higher layer }
        mesh:
          files: ["${base-path}/mesh/**"]
          list-mode: lax
          allow: [keyroute.example/keyroute/internal/knownbug] # for the tests of its open bugs
          deny:
            - { pkg: keyroute.example/keyroute/internal, desc: the mesh is public and knows nothing of storage }
        only-shows:
          files: ["**/internal/console/*.go", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/roster/ledger, desc: a command shows what package api has decided }
            - { pkg: keyroute.example/keyroute/internal/node$, desc: a command shows what package api has decided }
        ciphertext:
          files: ["**/internal/host/**"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/seal, desc: hosts hold only ciphertext }
            - { pkg: keyroute.example/keyroute/internal/object, desc: hosts hold only ciphertext }
            - { pkg: keyroute.example/keyroute/internal/bucket, desc: hosts hold only ciphertext }
            - { pkg: keyroute.example/keyroute/internal/era, desc: hosts hold only ciphertext }
            - { pkg: keyroute.example/keyroute/internal/phrase, desc: hosts hold only ciphertext }
            - { pkg: keyroute.example/keyroute/internal/s3, desc: hosts hold only ciphertext }
            - { pkg: keyroute.example/keyroute/internal/gateway, desc: hosts hold only ciphertext }
        index-client:
          files: ["**/internal/index/*.go", "**/internal/index/quorum/**", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/index/host, desc: the index's client does not import its server }
            - { pkg: keyroute.example/keyroute/internal/index/store, desc: the index's client does not import its server }
        s3-store:
          files: ["**/internal/s3/**", "!$test"]
          list-mode: lax
          allow: [keyroute.example/keyroute/mesh/budget]
          deny:
            - { pkg: keyroute.example/keyroute/internal/index, desc: S3 goes through object.Store }
            - { pkg: keyroute.example/keyroute/internal/block, desc: S3 goes through object.Store }
            - { pkg: keyroute.example/keyroute/internal/bucket, desc: S3 goes through object.Store }
            - { pkg: keyroute.example/keyroute/internal/seal, desc: S3 goes through object.Store }
            - { pkg: keyroute.example/keyroute/internal/rpc, desc: S3 goes through object.Store }
            - { pkg: keyroute.example/keyroute/mesh, desc: S3 goes through object.Store }
    forbidigo:
      analyze-types: true
      forbid:
        - { pattern: '^control\.Client\.(Get|Post|Open)$', msg: call a declared route instead }
        - { pattern: '^index\.(Index|Client)\.(Put|Update|Reserve|ReserveInBatch)$', msg: every change of a record goes through bucket.Commit }
    gocritic:
      disable-all: true
      enabled-checks: [ruleguard]
      settings:
        ruleguard: { rules: "${base-path}/scripts/lint/rules.go", failOn: all }
    errcheck:
      exclude-functions: # these never fail
        - (hash.Hash).Write
        - (*github.com/zeebo/blake3.Hasher).Write
        - (*github.com/zeebo/blake3.Hasher).WriteString
    staticcheck:
      checks: [all, -QF*, -ST1000, -ST1003, -ST1016, -ST1020, -ST1021, -ST1022] # less its style suggestions
    errorlint:
      errorf: false # %v is how a cause is named without becoming part of the contract
  exclusions:
    presets: [std-error-handling]
    rules:
      - { path: _test\.go, linters: [errcheck, bodyclose, forbidigo, gocritic] }
      - { path: ^(e2e|lab)/, linters: [forbidigo] } # those stand for other programs
      - { path: ^internal/control/, linters: [forbidigo], text: declared route } # the client itself
      - { path: ^internal/(index/|bucket/(commit|slot|site)\.go), linters: [forbidigo], text: bucket.Commit } # the path itself

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
