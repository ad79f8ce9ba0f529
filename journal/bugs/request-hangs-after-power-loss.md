# A request hung after the active machine had lost power

**Found by** a model that tested 00381d8b. That `config confirm` never retried was its lead.

**Symptom.** A commit waited its whole 30 s and then had no time for a retry. Requests at the endpoint had no answer after 15 s.

**Cause.** A machine without power closes no connection, and the API client had only its response timeout of a minute.

**Fix.** On a router of several machines, the kernel ends an API connection or a dial after 4 s without a sign of the other kernel. The existing retries do the rest.
This also covers a dump in progress and the endpoint's watch of the settings. Polling the other processor for a new epoch would have been quicker,
but covers only requests to the active one, and would race with the answer to a planned switchover. `config confirm` now retries under one request ID.

**Cost.** A request body that a process does not read for 4 s fails too, if it exceeds the socket buffers. A commit then retries.
The upload of an executable has no such timeout, since a slow disk stops its receiver. A reviewing model saw that by reading, and no test covers it.

**Tests.** `TestCommitIsRetriedAfterPowerLossOfActive`, `TestEndpointAnswersAfterPowerLossOfActive`.
