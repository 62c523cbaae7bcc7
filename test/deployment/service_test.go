package deployment_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"norvale.example/fabric/internal/testutil"
)

// TestServiceFiles checks what the packaged units need of the commands that root runs.
func TestServiceFiles(t *testing.T) {
	TestRequirements(t)
	s := newSite(t, map[string]string{"host-1": "192.0.2.11"})
	run := func(script string) string { return s.runScript("host-1", script) }
	assertOwner := func(script, directory string) {
		run(script)
		assert.Empty(t, run("find "+directory+" ! -uid 4242 -o ! -gid 4242"), script)
	}
	const dataDirectory = "/var/lib/fabric-controller"
	run(`export PATH=` + testutil.BuildPrograms(t) + `:$PATH FABRIC_URLS=https://127.0.0.1:7443 FABRIC_CA_FILE=first/ca.pem
		echo fabric-controller:x:4242:4242::/:/bin/false | cat - /etc/passwd >passwd; mount --bind passwd /etc/passwd
		mount -t tmpfs tmpfs /dev/shm
		fabric-controller init --name first --address 127.0.0.1 --data-directory first
		export FABRIC_TOKEN=$(<first/admin-token)
		fabric-controller run --data-directory first >../fabric-controller.log 2>&1 &`)

	assertOwner("fabric-controller init --name other --address 127.0.0.2 --data-directory "+dataDirectory+"/", dataDirectory)
	assertOwner("chown -R 4242:0 "+dataDirectory+"; fabric-controller accept-copy", dataDirectory)
	assertOwner("rm -r "+dataDirectory+"/*; fabric-controller join --name second --address 127.0.0.2", dataDirectory)
	assertOwner("if fabric-controller accept-copy; then false; fi", dataDirectory) // A replica that has only joined has no log.
	assertOwner(`install -d -o 4242 -g 4242 /var/lib/fabric-switch; fabric-switch enroll --tunnel-address "$ADDRESS"`, "/var/lib/fabric-switch")

	run("fabric-switch run --tap >../fabric-switch.log 2>&1 & echo $! >switch.pid")
	s.waitForScript("host-1", `grep '/connections$' "/proc/$(<switch.pid)/maps"`)
	assert.Contains(t, run(`grep '/connections$' "/proc/$(<switch.pid)/maps"`), "/dev/shm/")

	output := run("fabricctl replica remove second; fabric-controller run || echo status=$?")
	assert.Contains(t, output, "status=3", "the unit's RestartPreventExitStatus")
}

func TestDataDirectoryGetsTheOwnerOfADropIn(t *testing.T) {
	TestRequirements(t)
	s := newSite(t, map[string]string{"host-1": "192.0.2.11"})
	s.runScript("host-1", `export PATH=$HOME:`+testutil.BuildPrograms(t)+`:$PATH
		printf '%s\n' root:x:0:0::/:/bin/sh fabric-controller:x:4242:4242::/:/bin/false network:x:4343:4344::/:/bin/false >passwd
		echo operators:x:4444: >group; mount --bind passwd /etc/passwd; mount --bind group /etc/group
		printf '%s\n' '#!/bin/sh' 'cat ~/properties' >systemctl; chmod +x systemctl`)
	for properties, expected := range map[string]string{
		"LoadState=loaded User=network Group=":                    "4343:4344",
		"LoadState=loaded User=4343 Group=4444":                   "4343:4444",
		"LoadState=loaded User=fabric-controller Group=operators": "4242:4444",
		"LoadState=loaded User= Group=":                           "0:0",
		"LoadState=masked User=network Group=":                    "4343:4344",
		"LoadState=masked User= Group=operators":                  "4242:4444",
		"LoadState=masked User= Group=":                           "4242:4242",
	} {
		actual := s.runScript("host-1", `printf '%s\n' `+properties+` >properties; rm -rf /var/lib/fabric-controller
			fabric-controller init --name first --address 127.0.0.1 >/dev/null
			find /var/lib/fabric-controller -printf '%U:%G\n' | sort -u`)
		assert.Equal(t, expected+"\n", actual, properties)
	}

	const initialize = "fabric-controller init --name first --address 127.0.0.1"
	assert.Equal(t, "4242:4242\n", s.runScript("host-1", `rm -r /var/lib/fabric-controller
		env -i `+testutil.BuildPrograms(t)+"/"+initialize+` >/dev/null
		find /var/lib/fabric-controller -printf '%U:%G\n' | sort -u`), "without PATH")
	assert.Contains(t, s.runScript("host-1", `printf '%s\n' LoadState=loaded User=unknown >properties; rm -r /var/lib/fabric-controller
		`+initialize+` 2>&1 || true`), `getent passwd "unknown"`)
}
