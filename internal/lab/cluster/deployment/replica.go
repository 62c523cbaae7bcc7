package deployment

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"norvale.example/fabric/client"
)

// A Replica is a machine for fabric-controller.
type Replica struct {
	*Server
	// Client makes one attempt on this replica, as the administrator.
	Client *client.Client

	transport *http.Transport
}

// Initialize creates a cluster with this replica as its only member.
func (r *Replica) Initialize(ctx context.Context) (err error) {
	if err := r.install(ctx, "", "init"); err != nil {
		return err
	}
	d := r.deployment
	if d.token, err = client.ReadTokenFile(filepath.Join(r.DataDirectory, "admin-token")); err != nil {
		return err
	}
	authority, err := os.ReadFile(filepath.Join(r.DataDirectory, "ca.pem"))
	if err != nil {
		return err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	for _, replica := range d.listControllers() {
		replica.transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
		if replica.Client, err = replica.NewClient(d.token); err != nil {
			return err
		}
	}
	return os.WriteFile(d.getCAFile(), authority, 0o644)
}

// Join erases the machine and adds it to the cluster of member.
func (r *Replica) Join(ctx context.Context, member *Replica) error {
	return r.install(ctx, member.getURL(), "join")
}

// JoinAsRelay is Join for a relay.
func (r *Replica) JoinAsRelay(ctx context.Context, member *Replica) error {
	return r.install(ctx, member.getURL(), "join", "--relay")
}

// Restore erases the machine and creates a cluster from backupFile.
func (r *Replica) Restore(ctx context.Context, backupFile string) error {
	return r.install(ctx, "", "restore", backupFile)
}

// NewClient returns a client that makes one attempt on this replica, which only its context limits.
func (r *Replica) NewClient(token string) (*client.Client, error) {
	return client.New(client.Config{
		URLs: []string{r.getURL()}, Token: token, Transport: r.transport, DisableRetry: true, AttemptTimeout: time.Hour,
	})
}

// RunCLI runs fabricctl against this replica and returns its standard output, also with an error.
func (r *Replica) RunCLI(ctx context.Context, input []byte, arguments ...string) ([]byte, error) {
	program := filepath.Join(r.deployment.ProgramDirectory, "fabricctl")
	return runCommand(r.deployment.buildCommand(ctx, r.getURL(), string(input), program, arguments...))
}

// ReadResource sends a GET request as the administrator, and returns the response's body without decoding it.
func (r *Replica) ReadResource(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.getURL()+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+r.deployment.token)
	return readResponse(r.transport, request)
}

func (r *Replica) install(ctx context.Context, url string, arguments ...string) error {
	if err := r.Erase(); err != nil {
		return err
	}
	arguments = append(arguments, "--data-directory", r.DataDirectory, "--name", r.Name, "--address", r.IP.String())
	return r.runInstaller(ctx, url, "", arguments...)
}

func (r *Replica) getURL() string { return "https://" + r.getAddress(apiPort).String() }
