# A malformed filter returned the whole RIB

- **Found by:** an independent tester, a model.
- **Symptom:** `/v1/routes?advertised_to=fe80::2%eth0` gave status 200 and every route.
- **Cause:** `URL.Query` drops a parameter that it cannot parse.
- **Fix:** The server refuses a malformed query on every endpoint.
- **Cost:** Not measured.
- **Tests:** `router/TestUnescapedRouteFilter`
