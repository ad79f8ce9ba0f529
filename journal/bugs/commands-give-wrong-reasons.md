# Commands gave wrong reasons

**Found by** a model that tested 00381d8b.

| Message | Cause | Fix | Test |
| --- | --- | --- | --- |
| "address already in use" for the endpoint on which the router itself still listened | The check took the configured endpoint for the real one. | The gateway reports where it listens. | `TestCommitOfRetainedManagementEndpoint` |
| "the file is empty" for an invalid config in a pipe | Three places read the file again to locate an error. | `config.File` keeps the one read. | `TestConfigCheckOfPipeNamesSetting` |
| None in `fleet progress`, if a router failed before its change | Only the rollback of a router stored its problem. | The rollout stores the error of each step that stops it. | `TestFleetProgressAfterLossOfPendingRouter` |

The same report had "only eligible path" for a path that wins on the IGP cost. af72b096 had already added that step (`TestBestPathReasonOmitsIGPCost`).
