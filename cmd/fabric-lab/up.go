package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/platform/durable"
)

const startupTimeout = 5 * time.Minute

// clusterDescription is the content of cluster.json.
type clusterDescription struct {
	FormatVersion int                     `json:"format_version"`
	Token         string                  `json:"token"`
	CAFile        string                  `json:"ca_file"`
	Controllers   []controllerDescription `json:"controllers"`
	Relays        []controllerDescription `json:"relays,omitempty"`
	Switches      []switchDescription     `json:"switches"`
}

type controllerDescription struct {
	URL string `json:"url"`
	PID int    `json:"pid"`
}

type switchDescription struct {
	Name                 string         `json:"name"`
	PID                  int            `json:"pid"`
	SyntheticAddress     netip.AddrPort `json:"synthetic_address"`
	SyntheticPeerAddress netip.AddrPort `json:"synthetic_peer_address"`
}

func newUpCommand() *cobra.Command {
	var config cluster.Config
	var hostCount int
	command := &cobra.Command{
		Use:   "up --hosts N --directory DIR",
		Short: "Start a cluster, describe it in DIR/cluster.json and run until SIGINT or SIGTERM",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if hostCount < 0 || hostCount > cluster.MaxHostCount {
				return fmt.Errorf("--hosts=%d, expected 0 to %d", hostCount, cluster.MaxHostCount)
			}
			config.Hosts = cluster.NameHosts(hostCount)
			return runCluster(command.Context(), config, command.OutOrStdout())
		},
	}
	command.Flags().IntVar(&hostCount, "hosts", 0, "number of switches")
	command.Flags().StringVar(&config.Directory, "directory", "", "directory of the cluster's state and logs; stored state is reused")
	command.Flags().IntVar(&config.ReplicaCount, "replicas", 3, "number of controller replicas: 1, 3 or 5")
	command.Flags().IntVar(&config.RelayCount, "relays", 0, "number of relays, which serve the switches instead of the replicas")
	requireFlags(command, "hosts", "directory")
	return command
}

func runCluster(ctx context.Context, config cluster.Config, output io.Writer) error {
	startupContext, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	started, err := cluster.Start(startupContext, config)
	if err != nil {
		return err
	}
	path := filepath.Join(config.Directory, cluster.DescriptionFileName)
	if err := writeDescription(path, started); err != nil {
		return errors.Join(err, started.Close())
	}
	fmt.Fprintf(output, "%d replicas and %d switches are ready; see %s. To use fabricctl:\n",
		len(started.Replicas), len(started.Switches), path)
	fmt.Fprintf(output, "  export FABRIC_URLS=%s\n  export FABRIC_CA_FILE=%q\n  export FABRIC_TOKEN=$(cat %q)\n",
		strings.Join(started.GetURLs(), ","), started.CAFile, started.GetTokenFile())
	<-ctx.Done()
	return errors.Join(os.RemoveAll(path), started.Close())
}

func writeDescription(path string, c *cluster.Cluster) error {
	description := clusterDescription{FormatVersion: 1, Token: c.Token, CAFile: c.CAFile, Switches: []switchDescription{}}
	for _, replica := range c.Replicas {
		description.Controllers = append(description.Controllers, controllerDescription{replica.URL, replica.GetPID()})
	}
	for _, relay := range c.Relays {
		description.Relays = append(description.Relays, controllerDescription{relay.URL, relay.GetPID()})
	}
	for _, s := range c.Switches {
		description.Switches = append(description.Switches,
			switchDescription{s.Name, s.GetPID(), s.SyntheticAddress, s.SyntheticPeerAddress})
	}
	return durable.WriteJSON(path, description, 0o600)
}
