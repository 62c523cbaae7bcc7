# Client failover behind one URL

## Problem

The client of 766c48d took a URL for a replica. It failed with a working cluster when one DNS name or a load balancer stood
for several, when a proxy's timeout was shorter than a wait, and when a response needed more than 5 s to transfer.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Several addresses | Rewriting the URL to each IP needs a `ServerName` per URL, and spends a `DisableRetry` attempt on `::1` of `localhost`. `net.Dialer` alone never leaves an address that accepts TCP but is paused or has no quorum. | A dialer that keeps an order of the addresses. A failure rotates it. |
| A TCP load balancer | `CloseIdleConnections` keeps an HTTP/2 connection that has any open stream, so the retry reaches the same replica. | A new transport after each failure. It costs one handshake. |
| Long waits | Reacting to 504 loses the version, and the proxy's timeout is unknown. Padding the response keeps the status from being 401. | Requests of 1 s. The first returns the version. |
| A tenant's wait in pieces | Asking again includes later changes, so a busy tenant with a slow host never finishes, and a reused name answers for the next customer. | A cursor with the tenant's id and a version. |
| `Retry-After` | Sleeping after every 503 would add 1 s to each failover. | It applies to the server that sent it. |
| Answers without a quorum | 503 would remove `pending` and the console during an outage, when they are needed. | `local: true`. The client asks the others first, and `fabricctl pending` exits with code 1. |

## Results

An 8-core machine with a load average of 25.

| Case | 766c48d | Now |
| --- | --- | --- |
| Export 20,000 ports and 5,000 rules through a 4 Mbit/s relay | Fails after 10.1 s | 7.1 s |
| Apply the same file through that relay | not run | 11.9 s |
| 60 writes and a watch through HAProxy 2.6 in TCP mode, with one replica killed and another paused | not run | 0 failures, 60 events |

## What did not work

No stress test made 766c48d report a later version for a dry run: the window is between an unlock and the next read lock.
The test fails on that release only with a sleep of 100 µs in the window.
