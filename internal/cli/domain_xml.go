package cli

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"norvale.example/fabric/internal/wire/domainxml"
)

func (a *application) newPortXMLCommand() *cobra.Command {
	var guest domainxml.Guest
	var domainPath, keysPath, userDataPath string
	const summary = "Print the libvirt XML for a guest on one or more comma-separated ports"
	command := a.newCommand("xml NAMES", summary, func(i *invocation) (err error) {
		if guest.Ports, err = i.resolveGuestPorts(strings.Split(i.arguments[0], ",")); err != nil {
			return err
		}
		if guest.PublicKeys, err = i.readPublicKeys(keysPath); err != nil {
			return err
		}
		if guest.UserData, err = i.readGuestFile(userDataPath, domainxml.MaxUserDataSize); err != nil {
			return err
		}
		domain, err := i.readGuestFile(domainPath, maxDomainSize)
		if err != nil {
			return err
		}
		text, err := guest.FormatElements()
		if domainPath != "" {
			text, err = guest.MergeInto(domain)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", domainPath, err)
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

func (i *invocation) readPublicKeys(path string) ([]string, error) {
	content, err := i.readGuestFile(path, domainxml.MaxUserDataSize)
	keys := domainxml.ParsePublicKeys(string(content))
	switch {
	case err != nil || path == "":
		return nil, err
	case bytes.Contains(content, []byte("PRIVATE KEY")):
		return nil, fmt.Errorf("%s has a private key, expected public keys", path)
	case len(keys) == 0 || !utf8.Valid(content) || bytes.IndexByte(content, 0) >= 0:
		return nil, fmt.Errorf("%s has no key or is not UTF-8 text, expected one public key on each line", path)
	default:
		return keys, nil
	}
}

// readGuestFile returns nil for an empty path. It converts text with a byte order mark to UTF-8 without one, and changes no other file.
func (i *invocation) readGuestFile(path string, maxSize int) (content []byte, err error) {
	if path == "" {
		return nil, nil
	}
	err = i.readInput(path, func(fileName string, file io.Reader) (err error) {
		content, err = io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), int64(maxSize)+1))
		if len(content) > maxSize {
			return fmt.Errorf("%s exceeds the limit of %d bytes", fileName, maxSize)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return content, nil
}
