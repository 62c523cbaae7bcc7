package controller

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/api"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/usagestore"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/platform/faultinject"
	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/pki"
)

const (
	initialTokenName = "admin"
	minTokenLength   = 16
)

// ClusterCredentials are the secrets of a new cluster. Initialize generates those that are unset.
type ClusterCredentials struct {
	Authority *pki.Authority
	// Token is the secret of the first administrator token.
	Token string
}

// Initialize creates a new cluster of one replica in directory. It uses no network.
func Initialize(directory string, settings Settings, credentials ClusterCredentials) (err error) {
	credentials.Token = cmp.Or(credentials.Token, client.NewTokenSecret())
	if len(credentials.Token) < minTokenLength {
		return fmt.Errorf("the administrator token has %d characters, expected at least %d", len(credentials.Token), minTokenLength)
	}
	if credentials.Authority == nil {
		credentials.Authority, err = pki.NewAuthority()
	} else {
		credentials.Authority, err = credentials.Authority.AssignClusterID()
	}
	if err != nil {
		return err
	}
	state := intent.NewState()
	state.RandomizeIDs(faultinject.OverrideIDSeed(rand.Uint64()))
	return createCluster(directory, settings, newCluster{ClusterCredentials: credentials, tokenName: initialTokenName, state: state})
}

// A newCluster is the initial content of a cluster that is created or restored.
type newCluster struct {
	ClusterCredentials
	tokenName     string
	state         *intent.State
	epoch         uint64
	formerMembers []consensus.Member
	usage         []byte
}

// checkAuthority accepts the expired CA of a backup, because only the restored directory can take a renewed certificate.
func (c newCluster) checkAuthority(settings Settings) error {
	err := c.Authority.CheckUsable(settings.getSubject())
	if invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err); isInvalid && invalid.Reason == x509.Expired && c.epoch != 0 {
		return nil
	}
	return err
}

func createCluster(directory string, settings Settings, cluster newCluster) error {
	if err := cmp.Or(api.CheckReplicaName(settings.Name), settings.validate(), cluster.checkAuthority(settings)); err != nil {
		return err
	}
	if err := createDataDirectory(directory); err != nil {
		return err
	}
	token := client.Token{Name: cluster.tokenName, Role: client.RoleAdministrator, SecretHash: client.HashTokenSecret(cluster.Token)}
	_, err := cluster.state.Apply(&intent.Command{
		Actor:      intent.SystemActor,
		Time:       wallclock.Now(),
		Operations: []client.Operation{{Type: client.OperationTokenCreate, Token: &token}},
	})
	if err != nil {
		return err
	}
	if err := usagestore.ImportRecords(filepath.Join(directory, UsageDirectoryName), cluster.usage); err != nil {
		return err
	}
	err = consensus.Bootstrap(consensus.BootstrapConfig{
		Directory:     filepath.Join(directory, ConsensusDirectoryName),
		Member:        settings.getMember(),
		State:         cluster.state.Snapshot().Encode,
		Epoch:         cluster.epoch,
		FormerMembers: cluster.formerMembers,
	})
	if err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(directory, TokenFileName), []byte(cluster.Token+"\n"), 0o600); err != nil {
		return err
	}
	return saveReplicaFiles(directory, settings, cluster.Authority)
}

// Join registers a replica with a running cluster and prepares its data directory. The replica catches up
// when it first runs, and then votes unless it is a relay. cluster must have an administrator token.
func Join(ctx context.Context, directory string, settings Settings, cluster *client.Client) error {
	if err := settings.validate(); err != nil {
		return err
	}
	if err := createDataDirectory(directory); err != nil {
		return err
	}
	member := settings.getMember()
	admission, err := cluster.AddReplica(ctx, client.Replica{
		Name:          member.Name,
		APIAddress:    member.APIAddress,
		PeerAddress:   member.PeerAddress,
		SwitchAddress: member.SwitchAddress,
		Relay:         member.Relay,
	})
	if err != nil {
		return fmt.Errorf("add replica %q: %w", settings.Name, err)
	}
	authority, err := pki.ParseAuthority([]byte(admission.Authority), []byte(admission.AuthorityKey))
	if err != nil {
		return err
	}
	if err := authority.CheckUsable(settings.getSubject()); err != nil {
		return fmt.Errorf("replica %q is registered but cannot run, so remove it with `fabricctl replica remove`: %w", settings.Name, err)
	}
	settings.Seeds = admission.PeerAddresses
	return saveReplicaFiles(directory, settings, authority)
}

// createDataDirectory fails if directory already belongs to a replica.
func createDataDirectory(directory string) error {
	for _, entry := range []struct{ name, advice string }{
		{SettingsFileName, "use `fabric-controller run`, or an empty directory"},
		{ConsensusDirectoryName, "without " + SettingsFileName + " the directory cannot run, so move it and repeat this command"},
	} {
		if _, err := os.Stat(filepath.Join(directory, entry.name)); !errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(err, fmt.Errorf("data directory %q already has %s: %s", directory, entry.name, entry.advice))
		}
	}
	return os.MkdirAll(directory, 0o700)
}

// saveReplicaFiles writes the authority, a new certificate and the settings.
func saveReplicaFiles(directory string, settings Settings, authority *pki.Authority) error {
	bundle, err := authority.Issue(settings.getSubject())
	if err != nil {
		return err
	}
	if err := errors.Join(authority.Save(directory), bundle.Save(directory)); err != nil {
		return err
	}
	return settings.save(directory)
}
