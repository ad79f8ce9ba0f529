# An escaped `<redacted>` became the password

- **Found by** two independent testers, both models.
- **Symptom.** Go's JSON encoder writes `"\u003credacted\u003e"`. Committing that replaced the TCP MD5 key with the placeholder, and the session stayed down.
- **Cause.** `RestoreSecrets` skipped parsing unless the raw text contained `<redacted>`. The check of a startup config uses the same function, and had the same hole.
- **Fix.** A text with any backslash is parsed, as in `Redact`, since only an escape can spell the value differently. It is stored unmodified if it holds no placeholder.
- **Cost.** Not measured. A config with a backslash is parsed once more in a commit.
- **Test.** `TestEverySpellingOfRedactedKeepsThePassword` in `internal/config`.
