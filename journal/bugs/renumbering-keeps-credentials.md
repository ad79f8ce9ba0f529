# The runbook that changes the credentials kept them on three machines

**Found by** a model that read 00381d8b, and shown by another.

**Symptom.** After "Renumber a router", the only way to replace the router's own token, the old token still worked.

**Cause.** The machines take their credentials from `credentials.pem`, beside the config file, and the runbook replaced only the state directory.

**Fix.** The runbook has the step that replaces that file. The router cannot do it: a machine with an empty disk must read the same file to rejoin the other two.

**Test.** `TestRenumberingChangesCredentials` follows the runbook. It failed with the former steps.
