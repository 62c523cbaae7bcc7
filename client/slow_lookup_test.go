package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/internal/transport"
)

func TestLookupIsNotEndedByTheAttemptTimeout(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T) {
		lookupErr := errors.New("answer of the second name server")
		lookUpHost := func(context.Context, string) ([]string, error) {
			time.Sleep(defaultAttemptTimeout + time.Second)
			return nil, lookupErr
		}
		c, err := newClient(Config{URLs: []string{"https://first.invalid"}, DisableRetry: true}, lookUpHost, transport.DefaultConnectTimeout)
		require.NoError(t, err)
		defer time.Sleep(time.Minute)
		_, err = c.GetIdentity(t.Context())
		require.ErrorIs(t, err, lookupErr)
	})
}
