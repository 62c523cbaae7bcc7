package vswitch

import (
	"net"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/platform/wallclock"
)

// defaultAPIPort is that of fabric-controller init.
const defaultAPIPort = "7443"

// HostClientConfig describes how a program on an enrolled host reaches the API.
type HostClientConfig struct {
	CredentialsDirectory, StateDirectory string
	// URLs defaults to the default API port of the voters that the switch knows.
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
	config := client.Config{URLs: c.URLs, TLSConfig: credentials.NewClientConfig()}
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
