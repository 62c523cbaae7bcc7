package daemon

import (
	"context"
	"time"

	"github.com/spf13/pflag"

	"norvale.example/fabric/client"
)

// AddClientFlags adds --url, --ca-file, --token-file and --timeout to flags, with the defaults in config.
// The returned function creates the client after the flags are parsed.
func AddClientFlags(flags *pflag.FlagSet, config client.Config) (newClient func(context.Context) (*client.Client, error)) {
	flags.StringSliceVar(&config.URLs, "url", config.URLs, "API URLs of running replicas ($FABRIC_URLS)")
	flags.StringVar(&config.CAFile, "ca-file", config.CAFile, "the cluster's CA certificate ($FABRIC_CA_FILE)")
	flags.DurationVar(&config.RetryTimeout, "timeout", time.Minute, "how long to retry while the cluster is unavailable")
	tokenFile := flags.String("token-file", "", "file with the API token (or the token in $FABRIC_TOKEN)")
	loadClient := func() (_ *client.Client, err error) {
		if *tokenFile != "" {
			if config.Token, err = client.ReadTokenFile(*tokenFile); err != nil {
				return nil, err
			}
		}
		return client.New(config)
	}
	return func(ctx context.Context) (*client.Client, error) { return RunInterruptibly(ctx, loadClient) }
}
