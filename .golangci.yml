version: "2"

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocheckcompilerdirectives
    - nolintlint
    - unconvert
    - wastedassign
  settings:
    depguard:
      # Imports point one way: s3 -> object -> index, block, seal -> rpc -> mesh.
      rules:
        product:
          files: ["**/cmd/keyroute/*.go", "**/internal/**", "**/mesh/**", "!**/lab/**", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/lab, desc: the product never imports the lab }
            - { pkg: keyroute.example/keyroute/e2e, desc: the product never imports the test harness }
        mesh:
          files: ["**/mesh/**", "!**/lab/**"]
          deny:
            - { pkg: keyroute.example/keyroute/internal, desc: the mesh is public and knows nothing of storage }
        rpc:
          files: ["**/internal/rpc/**", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/roster, desc: the roster is built on calls }
            - { pkg: keyroute.example/keyroute/internal/index, desc: the index is built on calls }
            - { pkg: keyroute.example/keyroute/internal/block, desc: blocks are built on calls }
        host:
          files:
            - "**/internal/rpc/**"
            - "**/internal/roster/**"
            - "**/internal/presence/**"
            - "**/internal/layout/**"
            - "**/internal/placement/**"
            - "**/internal/index/**"
            - "**/internal/block/**"
            - "**/internal/repair/**"
          deny:
            - { pkg: keyroute.example/keyroute/internal/seal, desc: hosts hold only ciphertext }
            - { pkg: keyroute.example/keyroute/internal/object, desc: objects exist only on a member's device }
            - { pkg: keyroute.example/keyroute/internal/s3, desc: S3 exists only on a member's device }
        object:
          files: ["**/internal/object/**", "**/internal/seal/**", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/s3, desc: S3 is built on objects }
        s3:
          files: ["**/internal/s3/**", "!$test"]
          deny:
            - { pkg: keyroute.example/keyroute/internal/index, desc: S3 goes through object.Store }
            - { pkg: keyroute.example/keyroute/internal/block, desc: S3 goes through object.Store }
            - { pkg: keyroute.example/keyroute/internal/seal, desc: S3 goes through object.Store }
            - { pkg: keyroute.example/keyroute/internal/rpc, desc: S3 goes through object.Store }
            - { pkg: keyroute.example/keyroute/mesh, desc: S3 goes through object.Store }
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
      - { path: _test\.go, linters: [errcheck, bodyclose] }

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
