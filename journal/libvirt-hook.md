# A libvirt hook with the host's own credential

## Problem

Starting or migrating a VM needed a script that held an administrator's token on every hypervisor. That token can download the CA's key.
libvirt 9.0 adds constraints, which its `hooks.rst` states: the source has no hook at the start of a migration, `release` has no reason,
a hook must not call libvirt, and a failed `reconnect` kills the guest.

## How a host authenticates

| Option | Result |
| --- | --- |
| A token for each host | 30,000 more secrets to issue, store and rotate, beside a certificate that already renews itself. |
| A client certificate on the API's port | A relay terminates TLS and forwards to a voter, so the identity would need a second, trusted header. |
| A request on the switch's stream | The hook would depend on a running switch and a new local socket, and the reconciler would have to propose transactions. |
| **A bearer token that the host's key signs** | Chosen. It passes relays and load balancers, and the client, `fabricctl` and the table of routes and roles apply unchanged. It costs two signature checks for each request, and depends on clocks within an hour. |

The state machine judges each operation again by the port's record, so a stale replica cannot widen a host's rights.

## How the source consents

A grantee that could begin a migration alone could read and forge a running guest's traffic.

| Option | Result |
| --- | --- |
| A secret in the domain's XML, which libvirt carries to the destination | It names the true destination. But only `migrate` and `restore` can edit XML, so a daemon would have to call libvirt after each start and each abort, and an early migration would lose that race. |
| The controller asks the source's switch | The switch does not run as root, and cannot read libvirt's state. |
| **A service on the source commits an offer while libvirt's status file has the job `migration out`** | Chosen. libvirt 9.0 saves that job before it calls the destination, which `make test-libvirt` confirms. Any grantee can use the offer. |

The service compares the modification times of five directories every 200 ms. That needs no watch on a directory that libvirt has not created yet.

## Who ends a migration

The first plan read the domain's state to choose between `migration_complete` and `migration_abort`. It is not needed: the host whose domain stops removes its
own binding, and the other remains. That also covers a crash of either side, and is the only right that a host needs.

## When a stop releases the port

Always releasing breaks a reboot without a controller, because the shutdown stops the guests first. Never releasing until `virsh undefine` breaks
a stop on one host and a start on another. So a binding stays exactly while the domain has an autostart link or a managed save image.

A release whose answer was lost can commit after the next start. Every write therefore has the port's version as its precondition, and a start that
follows an unconfirmed release writes once, which voids the request in flight.

## Measurements

Three replicas and two real switches in namespaces, on 16 CPUs that other work overloaded (load average 120), so these are upper bounds.

| Call of the hook | Time |
| --- | --- |
| `prepare` that binds; `release` | 54 to 115 ms; 60 to 75 ms (5 each) |
| `prepare` of a bound port | 37 ms |
| 200 `prepare` at once; 200 `release` | 4.8 s; 4.6 s |
| With one replica stopped by SIGSTOP, or cut off | at most 0.6 s (36 calls) |

The idle service with 200 ports used 2 clock ticks in 10 s, and 23 MB.
