package vswitch

import (
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/platform/wallclock"
)

const (
	// defaultAPIPort is that of fabric-controller init.
	defaultAPIPort = "7443"
	// attemptTimeout lets a caller that has a few seconds get past a stalled replica.
	attemptTimeout = time.Second
)

// HostClientConfig describes how a program on an enrolled host reaches the API.
type HostClientConfig struct {
	CredentialsDirectory, StateDirectory string
	// URLs defaults to the default API port of the replicas that the switch knows, starting with a random voter.
	URLs []string
}

// NewHostToken returns a bearer token of the host that is enrolled in credentialsDirectory.
func NewHostToken(credentialsDirectory string) (string, error) {
	credentials, err := loadHostCredentials(credentialsDirectory)
	if err != nil {
		return "", err
	}
	return credentials.NewHostToken(wallclock.Now())
}

// NewClient returns a client with a new host token, and the host's name.
func (c HostClientConfig) NewClient() (api *client.Client, hostName string, err error) {
	credentials, err := loadHostCredentials(c.CredentialsDirectory)
	if err != nil {
		return nil, "", err
	}
	config := client.Config{URLs: c.URLs, TLSConfig: credentials.NewClientConfig(), AttemptTimeout: attemptTimeout}
	if len(c.URLs) == 0 {
		if config.URLs, err = c.listDefaultURLs(); err != nil {
			return nil, "", err
		}
	}
	if config.Token, err = credentials.NewHostToken(wallclock.Now()); err != nil {
		return nil, "", err
	}
	api, err = client.New(config)
	return api, credentials.Identity().Name, err
}

func (c HostClientConfig) listDefaultURLs() (urls []string, err error) {
	saved, _ := readAddressFile(c.StateDirectory) // The switch repairs it.
	enrolled, err := readAddressFile(c.CredentialsDirectory)
	for _, addresses := range [][]string{saved.FallbackControllers, saved.Controllers} {
		rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	}
	for _, address := range slices.Concat(saved.FallbackControllers, saved.Controllers, enrolled.Controllers) {
		ip, _, _ := net.SplitHostPort(address) // readAddressFile has validated it.
		if url := "https://" + net.JoinHostPort(ip, defaultAPIPort); !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	if len(urls) == 0 {
		return nil, err
	}
	return urls, nil
}
