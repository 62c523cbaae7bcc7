// Command fabricctl is the command-line client of the fabric for operators and tenants.
package main

import (
	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/cli"
	"norvale.example/fabric/internal/platform/daemon"
)

func main() {
	daemon.Main(cli.NewCommand(client.LoadConfigFromEnvironment()))
}
