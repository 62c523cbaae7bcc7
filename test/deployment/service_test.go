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
	assertOwner(`install -d -o 4242 -g 4242 /var/lib/fabric-switch; fabric-switch enroll --tunnel-address "$ADDRESS"`, "/var/lib/fabric-switch")

	run("fabric-switch run --tap >../fabric-switch.log 2>&1 & echo $! >switch.pid")
	s.waitForScript("host-1", `grep '/connections$' "/proc/$(<switch.pid)/maps"`)
	assert.Contains(t, run(`grep '/connections$' "/proc/$(<switch.pid)/maps"`), "/dev/shm/")

	output := run("fabricctl replica remove second; fabric-controller run || echo status=$?")
	assert.Contains(t, output, "status=3", "the unit's RestartPreventExitStatus")
}
