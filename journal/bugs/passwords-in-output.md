# Passwords appeared in output

- **Found by** two independent testers, both models.
- **Symptoms.** `config show` printed `{ # password: X`. The error for `as: 64501 password:X` quoted the value. For one layout, `config show` printed invalid YAML.
- **Causes.** The YAML library drops a comment after `{` or `[` from its tree, so redaction found nothing and returned the original text. Errors quote invalid values and keys, and a missing comma joins the password to them. The library misplaces a comment between a key and a flow collection on the next line.
- **Fix.** A text that has the word "password" is always printed from its redacted tree. An error about a value with a joined password gives only that cause, and quoted keys and paths are cut after the word. A rewritten text is parsed again and compared with the tree. If they differ, comments after keys move above them, or as a last resort all are dropped. That also protects the text that a commit with `<redacted>` stores.
- **Rejected.** Filtering only the message: the parsers of patterns and communities quote in other ways.
- **Not covered.** A password that is joined to a free text, such as a `description`, is a valid description and is shown.
- **Cost.** Not measured. Rewriting a config with comments parses it once more.
- **Tests.** `TestRedactionOfEveryCommentPosition` and `TestErrorsHideAPasswordThatIsJoinedToOtherText` in `internal/config`.
