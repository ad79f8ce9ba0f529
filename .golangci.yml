version: "2"
run:
  build-tags: [audit, blackbox, interop, browser, endtoend, preemption]
linters:
  default: standard
  enable: [bodyclose, errorlint, gocognit, misspell, nilerr, revive, unconvert, unparam]
  settings:
    gocognit:
      min-complexity: 40
    lll: # CI enables it for new lines.
      line-length: 140
      tab-width: 4
  exclusions:
    presets: [std-error-handling]
    rules:
      # These tests signal and write to processes that they kill, and judge only what the router's clients observe.
      # A random schedule is one function with a case for each fault.
      - path: ^test/blackbox/.*_test\.go$
        linters: [errcheck, gocognit]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
formatters:
  enable: [gofmt]
