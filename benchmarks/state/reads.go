package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
)

const readRepeatCount = 5

// A reader sends requests to one replica.
type reader struct {
	http       *http.Client
	url, token string
}

func (b *benchmark) newReader(replicaIndex int) (reader, error) {
	authority, err := os.ReadFile(b.fabric.CAFile)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
	return reader{&http.Client{Transport: transport}, b.fabric.Replicas[replicaIndex].URL, b.fabric.Token}, err
}

// timeReads commits a third of the changes, so that the history has content. It then repeats each read, and prints its slowest time
// beside that of the changes that the same replica has committed meanwhile.
func (b *benchmark) timeReads(ctx context.Context) (string, error) {
	if _, err := b.commitChanges(ctx, len(b.changes)/3, 0, func() bool { return false }); err != nil {
		return "", err
	}
	paths, err := b.prepareReads(ctx)
	if err != nil {
		return "", err
	}
	r, err := b.newReader(0)
	if err != nil {
		return "", err
	}
	defer r.http.CloseIdleConnections()
	table := fmt.Sprintf("\n%-64s %10s %9s %20s\n", "READ", "BYTES", "MAX (ms)", "SLOWEST CHANGE (ms)")
	for _, path := range paths {
		row, err := r.timeRead(ctx, path)
		if err != nil {
			return "", fmt.Errorf("%s: %w", path, err)
		}
		table += row
	}
	return table, nil
}

// prepareReads creates tokens, and returns the paths to read. An empty path stands for no read.
func (b *benchmark) prepareReads(ctx context.Context) ([]string, error) {
	tenants, err := b.createTenantTokens(ctx)
	if err != nil {
		return nil, err
	}
	largest := slices.MaxFunc(tenants, func(a, b client.Tenant) int { return a.PortCount - b.PortCount }).Name
	busiest := slices.MaxFunc(tenants, func(a, b client.Tenant) int { return cmp.Compare(a.Version, b.Version) }).Name
	policy, policyErr := b.fabric.Client.GetPolicy(ctx, largest)
	version, versionErr := b.fabric.Client.GetVersion(ctx)
	if err := errors.Join(policyErr, versionErr); err != nil {
		return nil, err
	}
	tenant, host := "/v1/tenants/"+largest, "/v1/hosts/"+policy.Ports[0].Host
	return []string{
		"", "/v1/tenants", "/v1/tokens", "/v1/hosts", host, host + "/ports", "/v1/status", "/v1/pending", "/v1/usage", "/metrics",
		tenant + "/policy", tenant + "/ports", tenant + "/ports?network=" + policy.Networks[0].Name, tenant + "/rules", tenant + "/groups",
		tenant + "/enforcement", "/v1/history", fmt.Sprint("/v1/history?before=", version), "/v1/history?tenant=" + largest,
		"/v1/history?tenant=" + busiest, fmt.Sprint("/v1/history?after=1&tenant=", tenants[len(tenants)/2].Name),
		fmt.Sprint("/v1/versions/", version/2), "/v1/versions/3", fmt.Sprint("/v1/versions/", version/2, "/enforcement"),
		"/v1/search?query=absent", "/v1/search?query=" + policy.Ports[0].MAC, "/v1/search?query=absent&tenant=" + largest,
		fmt.Sprint(tenant, "/policy?version=", version-1), "/v1/authority",
		"/v1/watch", "/v1/watch?tenant=" + largest, "/v1/snapshot",
	}, nil
}

// sendRequest reads only the first 64 KiB of a watch.
func (r reader) sendRequest(ctx context.Context, method, path, body string) (size int64, _ error) {
	request, err := http.NewRequestWithContext(ctx, method, r.url+path, strings.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	response, err := r.http.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		problem, _ := io.ReadAll(response.Body)
		return 0, fmt.Errorf("status %d: %s", response.StatusCode, bytes.TrimSpace(problem))
	}
	if strings.HasPrefix(path, "/v1/watch") {
		return io.CopyN(io.Discard, response.Body, 64<<10)
	}
	return io.Copy(io.Discard, response.Body)
}

func (r reader) timeRead(ctx context.Context, path string) (row string, _ error) {
	const change = `{"operations": [{"type": "tenant_create", "tenant": "probe"}, {"type": "tenant_delete", "tenant": "probe"}]}`
	var isFinished atomic.Bool
	var changing errgroup.Group
	var maxChangeDuration, maxDuration time.Duration
	changing.Go(func() (err error) {
		for err == nil && !isFinished.Load() {
			startTime := time.Now()
			_, err = r.sendRequest(ctx, http.MethodPost, "/v1/transactions", change)
			maxChangeDuration = max(maxChangeDuration, time.Since(startTime))
		}
		return err
	})
	var size int64
	var err error
	for index := 0; index < readRepeatCount && err == nil && maxDuration < 3*time.Second; index++ {
		if startTime := time.Now(); path != "" {
			size, err = r.sendRequest(ctx, http.MethodGet, path, "")
			maxDuration = max(maxDuration, time.Since(startTime))
		}
		time.Sleep(200 * time.Millisecond)
	}
	isFinished.Store(true)
	err = errors.Join(err, changing.Wait())
	return fmt.Sprintf("%-64s %10d %9d %20.1f\n", cmp.Or(path, "(none)"), size, maxDuration.Milliseconds(), maxChangeDuration.Seconds()*1000), err
}

// serveUntilInterrupted lets other clients, such as the console's benchmark, use the loaded cluster.
func (b *benchmark) serveUntilInterrupted(ctx context.Context) (string, error) {
	fmt.Printf("export FABRIC_URLS=%s FABRIC_TOKEN=%s FABRIC_CA_FILE=%s\n", strings.Join(b.fabric.GetURLs(), ","), b.fabric.Token, b.fabric.CAFile)
	<-ctx.Done()
	return "interrupted", nil
}
