package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

// drainPollInterval separates the reads of a draining host's ports.
const drainPollInterval = 200 * time.Millisecond

func (a *application) newPortGrantCommand() *cobra.Command {
	operation := &client.Operation{Type: client.OperationPortGrant}
	command := a.newOperationCommand("grant NAME", "Replace the hosts that may bind a port with their own credentials", operation, setTenant, setName)
	command.Flags().StringSliceVar(&operation.Hosts, "hosts", nil, "comma-separated host `names`; \"\" for none")
	markFlagsRequired(command, "hosts")
	return command
}

func (a *application) newHostDrainCommand() *cobra.Command {
	command := a.newCommand("drain NAME", "Refuse new ports on a host, and list those that must still leave it", func(i *invocation) error {
		name, deadline := i.arguments[0], time.Now().Add(i.getWaitDuration())
		version, err := i.client.Commit(i.ctx, client.Operation{Type: client.OperationHostDrain, Name: name})
		if err != nil {
			return err
		}
		i.recordCommit(fmt.Sprint("version ", version))
		ports, err := i.client.ListHostPorts(i.ctx, name)
		for ; err == nil && len(ports) > 0 && time.Now().Before(deadline); ports, err = i.client.ListHostPorts(i.ctx, name) {
			time.Sleep(drainPollInterval)
		}
		if err != nil {
			return err
		}
		err = i.printResult(ports, func() {
			if i.printLine("host %s is draining, remaining ports: %d", name, len(ports)); len(ports) > 0 {
				hostPortTable.printRows(i, ports...)
			}
		})
		if err == nil && len(ports) > 0 && i.getWaitDuration() > 0 {
			return exitError{fmt.Errorf("host %q still has %d ports", name, len(ports)), exitCodePending}
		}
		return err
	})
	addWaitFlag(command)
	command.Flags().Lookup("wait").Usage = "wait until the host has no port, for at most --timeout"
	return command
}
