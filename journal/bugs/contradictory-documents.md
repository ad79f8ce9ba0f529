# The documents contradicted each other

**Found by** an independent reader, a model, who listed the promises of `bc31373`. No test covers prose.

| Subject | Resolution |
| --- | --- |
| Stale routes outlived the grace period by 1.2 s or 30 s. | [Fixed](late-expiry-on-cards.md), but for 1 s under a starved processor. The README lists that as a known issue. |
| A crashed helper withdraws within 2 s. | That needs a successor, and the changelog now says so. |
| A CPU shortage cost the lease outside loopback. | Fixed in the router (`fa39f45`) |
| `ready` stayed set without nonstop routing. | Fixed in the router |
| 48 routers hold the promises, but P5 was not exercised. The worst recovery is 47 ms or 57 ms. | The README makes neither claim. The pages of figures give each run. |
| An old config fails closed, or acts as if a value were omitted. | The first holds for policies, the second for other values. |
| BFD Down ends a session, but iBGP outlasts it. | The table of interoperability names the exception. |
| Which session a shared limit closes | The changelog refers to the one table. |
| When `--force` is needed | The command's page names restarts too. |
| A reference to figures that do not exist | Removed |
