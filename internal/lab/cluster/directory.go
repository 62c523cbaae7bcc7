package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"norvale.example/fabric/internal/lab/cluster/loopback"
	"norvale.example/fabric/internal/platform/durable"
)

const (
	// DescriptionFileName is the file whose presence means that the cluster is ready. Start removes it.
	DescriptionFileName = "cluster.json"

	stateFileName      = "lab.json"
	stateFormatVersion = 1
)

// storedState is what a restart needs besides the daemons' own files.
type storedState struct {
	FormatVersion int `json:"format_version"`
	LoopbackIndex int `json:"loopback_index"`
}

// openDirectory locks the cluster's directory and reserves the loopback block that its stored
// addresses belong to.
func (cluster *Cluster) openDirectory(context.Context) error {
	lock, err := durable.LockDirectory(cluster.config.Directory)
	if err != nil {
		return err
	}
	cluster.closers = append(cluster.closers, lock.Close)
	if err := os.RemoveAll(filepath.Join(cluster.config.Directory, DescriptionFileName)); err != nil {
		return err
	}
	if _, err := os.Stat(cluster.getVoterDirectory(cluster.config.ReplicaCount)); err == nil {
		return fmt.Errorf("replica count is %d, but the cluster in %s has more", cluster.config.ReplicaCount, cluster.config.Directory)
	}
	if _, err := os.Stat(cluster.getReplicaDirectory(cluster.config.ReplicaCount + cluster.config.RelayCount)); err == nil {
		return fmt.Errorf("relay count is %d, but the cluster in %s has more", cluster.config.RelayCount, cluster.config.Directory)
	}
	block, err := reserveBlock(filepath.Join(cluster.config.Directory, stateFileName))
	if err != nil {
		return err
	}
	cluster.closers = append(cluster.closers, block.Close)
	cluster.layout = layout{config: &cluster.config, block: block}
	return nil
}

func reserveBlock(stateFile string) (*loopback.Block, error) {
	state, err := durable.ReadJSON[storedState](stateFile, stateFormatVersion)
	if errors.Is(err, os.ErrNotExist) {
		return reserveNewBlock(stateFile)
	} else if err != nil {
		return nil, err
	}
	return loopback.ReserveIndex(state.LoopbackIndex)
}

func reserveNewBlock(stateFile string) (*loopback.Block, error) {
	block, err := loopback.Reserve()
	if err != nil {
		return nil, err
	}
	state := storedState{FormatVersion: stateFormatVersion, LoopbackIndex: block.Index()}
	if err := durable.WriteJSON(stateFile, state, 0o644); err != nil {
		return nil, errors.Join(err, block.Close())
	}
	return block, nil
}

// Remove deletes the stopped cluster in directory, if that exists. It refuses any other directory.
func Remove(directory string) error {
	if _, err := os.Stat(directory); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if _, err := os.Stat(filepath.Join(directory, stateFileName)); err != nil {
		return fmt.Errorf("%s exists and is not a lab cluster: %w", directory, err)
	}
	lock, err := durable.LockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	return os.RemoveAll(directory)
}
