# Binding YAML to Go values

**Problem.** A bad config must fail with its file, line, field and cause, also when a later validation step finds the error, and a file typed with other letter case must mean the same as a clean one.

| Option | Result |
| --- | --- |
| The library's decoder with `WithKnownFields` | Not built. It matches keys by exact case and knows nothing of later validation, so a second walk of the node tree would have been needed anyway. |
| The library parses, and `yamlfile` binds nodes by reflection | Chosen. The field's type decides how a scalar is read, and the same tree gives the line of a validation error. |

**Wrong guess: the library's encoder is enough.** The first round-trip test failed with "needs ipv4 or ipv6 link addresses". The library's `omitempty` treats a struct without exported fields as empty, so it dropped every valid `netip.Addr` and `netip.AddrPort` without an error. `yamlfile.Marshal` now builds the node tree itself.

**Large prefix lists.** Parsing 500,000 ranges takes 1.05 s and allocates 332 MB (`go test ./internal/config -bench .`). With 500,000 real prefixes (11.6 MB) on a busy machine, `config check` took 1.5 s and `config commit` 5.5 to 7.1 s, because the client, the API server and the processor each parse the text. The active processor's RSS peaked at 439 MiB. A switchover with that config took 0.12 s. A separate list file format would be cheaper, but a revision would no longer be one text that is hashed, replicated and rolled back as a whole.

**Unchanged means equal settings, not equal bytes.** Otherwise `config show` followed by `config commit`, or a file saved with CRLF, would create a revision. The cost is that an edit of comments alone is not stored.
