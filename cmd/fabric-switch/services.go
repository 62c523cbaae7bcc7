package main

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"norvale.example/fabric/internal/vswitch"
	"norvale.example/fabric/internal/vswitch/services"
	"norvale.example/fabric/internal/vswitch/services/guestdata"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	configureNamespaceCommand = "configure-service-namespace"
	guestDataFlag             = "guest-data-directory"
	// maxResolverCount bounds the time for which a query waits.
	maxResolverCount = 4
)

func newConfigureNamespaceCommand() *cobra.Command {
	return &cobra.Command{
		Use:    configureNamespaceCommand,
		Short:  "Prepare the network namespace in which the switch, which starts this command, accepts its guests' connections",
		Args:   cobra.NoArgs,
		Hidden: true,
		RunE:   func(*cobra.Command, []string) error { return services.ConfigureNamespace(os.Stdin) },
	}
}

func addServiceFlags(flags *pflag.FlagSet, options *services.Options) {
	flags.StringVar((*string)(&options.GuestData), guestDataFlag, "", "directory of the guests' metadata (default: guests, beside --state-directory)")
	flags.Func("dns-resolvers", "comma-separated `IP[:port]` of the resolvers for the guests' outside names (default: refuse those names)",
		func(list string) (err error) {
			options.Resolvers, err = parseResolvers(list)
			return err
		})
}

func parseResolvers(list string) (resolvers []netip.AddrPort, err error) {
	for text := range strings.FieldsSeq(strings.ReplaceAll(list, ",", " ")) {
		resolver, err := netip.ParseAddrPort(text)
		if address, addressErr := netip.ParseAddr(text); addressErr == nil {
			resolver, err = netip.AddrPortFrom(address, flowtable.DNSPort), nil
		}
		if err != nil || resolver.Port() == 0 || resolver.Addr().IsUnspecified() || resolver.Addr().IsMulticast() {
			return nil, fmt.Errorf("resolver is %q, expected a unicast IP address with an optional port", text)
		}
		resolvers = append(resolvers, resolver)
	}
	if len(resolvers) > maxResolverCount {
		return nil, fmt.Errorf("the list has %d resolvers, expected at most %d", len(resolvers), maxResolverCount)
	}
	return resolvers, nil
}

// completeServiceOptions fills in what depends on other flags.
func completeServiceOptions(config *vswitch.Config) {
	options := &config.Datapath.Services
	if options.GuestData == "" {
		options.GuestData = guestdata.Directory(filepath.Join(config.StateDirectory, "..", filepath.Base(guestdata.DefaultDirectory)))
	}
	if config.Datapath.EnableTAP { // A lab's synthetic ports have no TCP stack.
		options.NamespaceCommand = []string{"/proc/self/exe", configureNamespaceCommand}
	}
}
