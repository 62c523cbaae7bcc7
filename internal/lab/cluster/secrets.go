package cluster

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/backup"
	"norvale.example/fabric/internal/lab/cluster/topiclog"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/wire/pki"
)

// secrets are the cluster's CA and administrator token, which all shards share.
type secrets struct {
	AuthorityPEM, AuthorityKeyPEM []byte
	Token                         string
}

func (cluster *Cluster) getSecretDirectory() string {
	return filepath.Join(cluster.config.Directory, "secrets")
}

// GetTokenFile returns the path of the file that holds Token.
func (cluster *Cluster) GetTokenFile() string {
	return filepath.Join(cluster.getSecretDirectory(), "admin-token")
}

// shareSecrets saves shard 0's secrets in this shard's directory.
func (cluster *Cluster) shareSecrets(ctx context.Context) error {
	shared, err := topiclog.Share(ctx, cluster.config.TopicLog, "secrets", cluster.loadOrCreateSecrets)
	if err != nil {
		return err
	}
	authority, err := pki.ParseAuthority(shared.AuthorityPEM, shared.AuthorityKeyPEM)
	if err != nil {
		return err
	}
	if err := authority.Save(cluster.getSecretDirectory()); err != nil {
		return err
	}
	cluster.Token, cluster.CAFile = shared.Token, filepath.Join(cluster.getSecretDirectory(), pki.AuthorityFileName)
	if cluster.config.PreparesRotation {
		err = cluster.prepareRotation(authority)
	}
	return errors.Join(err, durable.WriteFile(cluster.GetTokenFile(), []byte(shared.Token+"\n"), 0o600))
}

// prepareRotation makes the API clients trust the next CA from the start, because they read their CA file only once.
func (cluster *Cluster) prepareRotation(current *pki.Authority) (err error) {
	if cluster.NextAuthority, err = pki.NewNamedAuthority("fabric lab next authority"); err != nil {
		return err
	}
	cluster.CAFile = filepath.Join(cluster.getSecretDirectory(), "both-ca.pem")
	return durable.WriteFile(cluster.CAFile, slices.Concat(current.CertificatePEM(), cluster.NextAuthority.CertificatePEM()), 0o644)
}

func (cluster *Cluster) loadOrCreateSecrets() (secrets, error) {
	var authority *pki.Authority
	token, err := client.ReadTokenFile(cluster.GetTokenFile())
	if err == nil {
		authority, err = pki.LoadAuthority(cluster.getSecretDirectory())
	} else if errors.Is(err, os.ErrNotExist) {
		token = client.NewTokenSecret()
		authority, err = pki.NewAuthority()
	}
	if err != nil {
		return secrets{}, err
	}
	return secrets{AuthorityPEM: authority.CertificatePEM(), AuthorityKeyPEM: authority.KeyPEM(), Token: token}, nil
}

// shareAuthority returns the cluster's authority, which has the cluster id that init assigned.
func (cluster *Cluster) shareAuthority(ctx context.Context) (*pki.Authority, error) {
	shared, err := topiclog.Share(ctx, cluster.config.TopicLog, "authority", func() (secrets, error) {
		authority, err := cluster.readAuthority(ctx)
		if err != nil {
			return secrets{}, err
		}
		return secrets{AuthorityPEM: authority.CertificatePEM(), AuthorityKeyPEM: authority.KeyPEM()}, nil
	})
	if err != nil {
		return nil, err
	}
	return pki.ParseAuthority(shared.AuthorityPEM, shared.AuthorityKeyPEM)
}

// readAuthority runs on shard 0, the only one that can publish. With dedicated machines it has no replica, and reads a backup.
func (cluster *Cluster) readAuthority(ctx context.Context) (*pki.Authority, error) {
	if first := cluster.Replicas[0]; first.IsLocal {
		return pki.LoadAuthority(first.DataDirectory)
	}
	path := filepath.Join(cluster.getSecretDirectory(), "backup")
	defer os.Remove(path)
	download := func(file io.Writer) error {
		return cluster.Client.DownloadSnapshot(ctx, file, client.SnapshotOptions{})
	}
	if _, err := backup.Save(path, download); err != nil {
		return nil, err
	}
	archive, err := backup.Read(path)
	return archive.Authority, err
}
