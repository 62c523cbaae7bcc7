package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/platform/daemon"
)

// impactTimeout bounds the read of a port count. A fence is urgent, so it does not depend on that read.
const impactTimeout = time.Second

func addConfirmationFlag(command *cobra.Command) *cobra.Command {
	command.Flags().BoolP("yes", "y", false, "do not ask for confirmation on a terminal")
	return command
}

func confirmTenantDeletion(i *invocation, operation *client.Operation) error {
	return i.confirmImpact(fmt.Sprintf("deleting tenant %q disconnects and deletes its", operation.Tenant), func(ctx context.Context) (int, error) {
		tenant, err := i.client.GetTenant(ctx, operation.Tenant)
		return tenant.PortCount, err
	})
}

func confirmHostFence(i *invocation, operation *client.Operation) error {
	return i.confirmImpact(fmt.Sprintf("fencing host %q stops the traffic to other hosts from its", operation.Name), func(ctx context.Context) (int, error) {
		host, err := i.client.GetHost(ctx, operation.Name)
		return host.PortCount, err
	})
}

// confirmImpact completes description with the number of ports. It asks only if a user can both read the question and answer it.
func (i *invocation) confirmImpact(description string, countPorts func(context.Context) (int, error)) error {
	ctx, cancel := context.WithTimeout(i.ctx, impactTimeout)
	defer cancel()
	count, err := countPorts(ctx)
	switch {
	case err != nil && ctx.Err() != nil:
		i.printWarning(description + " ports, whose number could not be read")
	case err != nil || count == 0: // The operation itself reports a wrong name or role.
		return nil
	case count == 1:
		i.printWarning(description + " 1 port")
	default:
		i.printWarning(fmt.Sprintf("%s %d ports", description, count))
	}
	isConfirmed, _ := i.flags.GetBool("yes")
	if isDryRun, _ := i.flags.GetBool("dry-run"); isConfirmed || isDryRun || !isTerminal(i.input) || !isTerminal(i.standardError) {
		return nil
	}
	fmt.Fprint(i.warnings, "Continue? [y/N] ")
	answer, err := daemon.RunInterruptibly(i.ctx, func() (string, error) { return bufio.NewReader(i.input).ReadString('\n') })
	if answer = strings.ToLower(strings.TrimSpace(answer)); err == nil && (answer == "y" || answer == "yes") {
		return nil
	} else if err == nil || errors.Is(err, io.EOF) {
		return errors.New("not confirmed, so nothing was changed")
	}
	return err
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	if !isFile {
		return false
	}
	_, err := unix.IoctlGetTermios(int(file.Fd()), unix.TCGETS)
	return err == nil
}
