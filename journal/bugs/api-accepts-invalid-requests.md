# The API accepted three kinds of invalid request

**Found by** a tester, a model.

**Symptom.** It accepted 18 KiB of headers, bytes after a JSON body, and `OPTIONS *` without the token.

**Cause.** Go's HTTP server admits at least 4 KiB more than `MaxHeaderBytes`, and answers `OPTIONS *` before any handler. Its JSON decoder stops after one value.

**Fix.** The handler measures the headers, and gets `OPTIONS *`. A smaller `MaxHeaderBytes` would not be exact on a reused connection. Only whitespace may follow the body's value.

**Test.** `api.TestServerRefusesAndDisconnects`.
