# The shape of the API

## One write route

Every resource write is an operation of `POST /v1/transactions`. Per-resource `PUT` and `DELETE` routes would each
need idempotency keys, preconditions, dry runs, waiting and admission. `?wait=` on the same request makes the main job
one round trip.

Tokens are no exception. A route that generates the secret cannot be retried: the retry returns the first result, but
the replica that answers never saw the first secret. The client therefore generates it and commits only the hash.

## A route table on net/http

The routes are one table on `http.ServeMux`, and Huma only generates the OpenAPI schemas from the client's types. The
table also holds each route's roles and consistency, so a handler cannot omit them. The access test reads the routes
from the served OpenAPI document and compares them with its own list, so a new route fails until someone classifies it.

`encoding/json` accepts duplicate names and ignores case, so `{"action":"deny","Action":"allow"}` would be an allow rule.
The API uses the version 2 decoder (`go-json-experiment/json`), which rejects both.

That was not strict enough. The independent check found that `"remote_cidr": ""` committed a rule that matched every
address, because a Go string does not record presence. `client.StrictDecoding` now rejects empty match fields.

## Tokens on a lagging replica

A local check is wrong in both directions: it rejects a token just created elsewhere, and accepts one just revoked. A
ReadIndex before every request is right, but adds a round trip to each commit and disables diagnosis without a quorum.

| Request | Check |
| --- | --- |
| The token is unknown locally | ReadIndex, then check again before answering 401. |
| Write | Local; the state machine checks again at commit. |
| Read | After the ReadIndex that the read needs anyway. |
| Enforcement, status and metrics, by an operator's token | Local. `docs/security.md` states this exception. |

## Replacing a replica

`join` with an existing name replaces that replica, which makes a replacement one command. At first it also did so
while that replica was running, so a name repeated by mistake would have changed a live voter's address. It is now
refused while the replica answers.

## Console

The console is ES modules without a framework, so `go build` needs no Node.js. Trusted Types makes "text stays text" a
property that the browser enforces. Tables render 100 rows at a time; the 2,000 hosts are plain links.

Full page loads under `reference` at scale 1.0 (`BenchmarkPages` in `test/console`, 5 loads per page). Chromium rendered
in software on the same 8 saturated cores as the 2,000 switches. With `curl`, five of the API calls took 26 to 102 ms.

| Mean (maximum), ms | Overview | Hosts | Host | Tenants | Tenant | Trace |
| --- | --- | --- | --- | --- | --- | --- |
| First | 1,202 (1,575) | 1,390 (1,749) | 884 (1,006) | 1,369 (1,516) | 1,170 (1,609) | 856 (1,071) |
| Second | 627 (869) | 734 (877) | 566 (700) | 516 (825) | 664 (911) | 526 (655) |

The second run preloads the modules, and no longer counts the navigation to a blank page between loads, which was a
mistake in the benchmark. The gains of the two changes were not measured separately. An earlier run, in which other
jobs also had the cores, took 4 to 5 s for each of the first three pages.
