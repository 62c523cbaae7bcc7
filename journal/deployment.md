# Testing the package and the manual

## Problem

Instructions drift from the programs unless something runs them, and CI has neither several machines nor an init
system, and must not install anything.

## Decision

`test/deployment` extracts the command blocks of `docs/tutorial.md` and `docs/operations.md` and runs them on machines
made of network, mount, process and host name namespaces. Shell functions stand in for `dpkg`, `scp` and `systemctl`;
the last runs the `ExecStart` line of the packaged unit. One TCP connection and a loop of policy changes run through
the replica replacement and the upgrade. The two packages differ only in their version string.
The same test passed once with a package of commit fc5b920 upgraded to e859b07, 44 commits later.

## What the stand-in missed

The tutorial was also run in a Debian 12 QEMU guest with real `dpkg` and systemd, followed by a reinstallation, a
SIGKILL, a restore and a purge. The first attempt failed although the namespace test passed. `init` had run as root,
systemd's `StateDirectory` gave the files to the service user, and that changed the ctime by which a replica detects a
restored copy. The only replica distrusted its log and waited to rejoin.

Running `init` and `restore` through `runuser` would work, but forgetting it would fail in the same obscure way.
Running the service as root would weaken it. So these commands now change the owner themselves and then accept the log.
The second attempt passed. CI still covers neither service users, nor the units' sandboxing, nor the maintainer scripts.
