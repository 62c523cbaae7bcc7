package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/internal/vswitch/libvirt/domainxml"
	"norvale.example/fabric/internal/vswitch/services/guestdata"
)

func (a *application) newPortXMLCommand() *cobra.Command {
	var guest domainxml.Guest
	var domainPath, keysPath, userDataPath string
	const summary = "Print the libvirt XML for a guest on one or more comma-separated ports"
	command := a.newCommand("xml NAMES", summary, func(i *invocation) (err error) {
		if guest.Ports, err = i.resolveGuestPorts(strings.Split(i.arguments[0], ",")); err != nil {
			return err
		}
		if guest.PublicKeys, err = parseGuestFile(i, keysPath, guestdata.MaxPublicKeysSize, guestdata.ParseKeysFile); err != nil {
			return err
		}
		if guest.UserData, err = parseGuestFile(i, userDataPath, guestdata.MaxUserDataSize, guestdata.ParseUserDataFile); err != nil {
			return err
		}
		text, err := guest.FormatElements()
		if domainPath != "" {
			text, err = parseGuestFile(i, domainPath, maxDomainSize, guest.MergeInto)
		}
		if err != nil {
			return err
		}
		return i.printResult(map[string]string{"xml": text}, func() { _, _ = i.output.WriteString(text) }) // The final Flush reports an error.
	})
	command.Example = "  fabricctl port xml web-1 -t acme --domain base.xml --ssh-keys ~/.ssh/id_ed25519.pub >web-1.xml"
	flags := command.Flags()
	flags.StringVar(&domainPath, "domain", "", "`path` of a domain's XML, or - for standard input: print it with the elements merged in")
	flags.StringVar(&guest.Hostname, "hostname", "", "the guest's host `name` (default: the port's DNS name)")
	flags.StringVar(&keysPath, "ssh-keys", "", "`path` of a file with one public key on each line")
	flags.StringVar(&userDataPath, "user-data", "", "`path` of cloud-init's user data")
	return command
}

// maxDomainSize is below the 4 MiB of a string in libvirt's RPC protocol.
const maxDomainSize = 2 << 20

func (i *invocation) resolveGuestPorts(names []string) (ports []domainxml.Port, err error) {
	tenant, err := i.resolveTenant()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		port, err := i.client.GetPort(i.ctx, tenant, name)
		if err != nil {
			return nil, err
		}
		ports = append(ports, domainxml.Port{Tenant: tenant, Name: port.Name, ID: port.ID, MAC: port.MAC})
	}
	return ports, nil
}

// parseGuestFile returns the zero value for an empty path. Its errors name the file.
func parseGuestFile[Result any](i *invocation, path string, maxSize int, parse func([]byte) (Result, error)) (zero Result, _ error) {
	if path == "" {
		return zero, nil
	}
	var result Result
	err := i.readInput(path, func(fileName string, file io.Reader) error {
		content, err := io.ReadAll(io.LimitReader(file, int64(maxSize)+1))
		if len(content) > maxSize {
			err = fmt.Errorf("the file exceeds the limit of %d bytes", maxSize)
		} else if err == nil {
			result, err = parse(content)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", fileName, err)
		}
		return nil
	})
	if err != nil {
		return zero, err
	}
	return result, nil
}
