package transport

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"norvale.example/fabric/client/apitypes"
)

// minOtherServerCount is the number of new connections on which a client with one URL asks again, because the URL may
// name a load balancer.
const minOtherServerCount = 2

// CallPreferringQuorum is call for the routes that a replica also answers without a quorum. It returns such a
// local response only after one attempt on every other replica has given no better one.
func CallPreferringQuorum[Response any](ctx context.Context, c *Sender, r Request, isLocal func(Response) bool) (Response, error) {
	var response Response
	err := c.SendPreferringQuorum(r, func(r Request) (bool, error) {
		next, err := Call[Response](ctx, c, r)
		if err != nil {
			return false, err
		}
		response = next
		return isLocal(next), nil
	})
	if err != nil {
		return *new(Response), err
	}
	return response, nil
}

// SendPreferringQuorum passes r to send, and after a local answer, one copy of r for each other server. Each call has its
// own order of servers, because concurrent calls move the client's current endpoint.
func (c *Sender) SendPreferringQuorum(r Request, send func(Request) (isLocal bool, err error)) error {
	waitEnd := time.Now().Add(r.Wait)
	r.Target = &attemptTarget{}
	if isLocal, err := send(r); err != nil || !isLocal || c.Config.DisableRetry {
		return err
	}
	c.selectNextReplica(r.Target.index, r.Target.httpClient)
	r.isSingleAttempt = true
	for _, index := range c.listOtherServers(r.Target.index) {
		r.Target = &attemptTarget{index: index, isPinned: true}
		r.SetWait(time.Until(waitEnd))
		switch isLocal, err := send(r); {
		case apitypes.HasStatus(err, http.StatusGone): // A restore has discarded what the local answer describes.
			return err
		case err != nil:
		case isLocal:
			c.selectNextReplica(index, r.Target.httpClient)
		default:
			c.endpointIndex.Store(index)
			return nil
		}
	}
	return nil
}

// listOtherServers returns an endpoint's index for each server but the one of the endpoint with answeredIndex that has answered.
func (c *Sender) listOtherServers(answeredIndex int64) (indexes []int64) {
	for offset := range int64(len(c.endpoints)) {
		index := (answeredIndex + 1 + offset) % int64(len(c.endpoints))
		for range c.endpoints[index].countServers() {
			indexes = append(indexes, index)
		}
	}
	if len(c.endpoints) == 1 && !c.endpoints[0].hasCustomTransport {
		return make([]int64, max(len(indexes)-1, minOtherServerCount))
	}
	return indexes[:len(indexes)-1]
}

func (c *Sender) countServers() (serverCount int) {
	for _, endpoint := range c.endpoints {
		serverCount += endpoint.countServers()
	}
	return serverCount
}

// FindLatestCluster returns the server with the highest version. After a restore, the URLs may also name replicas of the
// former cluster, which accept the same tokens and have lower versions.
func (c *Sender) FindLatestCluster(ctx context.Context) (*attemptTarget, error) {
	r := Request{Path: BuildPath("status")}
	r.SetParameter("local", "true")
	target := &attemptTarget{isPinned: true}
	var latestVersion uint64
	err := c.SendPreferringQuorum(r, func(r Request) (bool, error) {
		status, err := Call[apitypes.Status](ctx, c, r)
		if status.Version > latestVersion {
			latestVersion, target.index = status.Version, r.Target.index
		}
		return true, err
	})
	if err != nil {
		return nil, err
	}
	// That endpoint may have several servers.
	c.endpointIndex.Store(target.index)
	status, err := CallPreferringQuorum(ctx, c, r, func(status apitypes.Status) bool { return status.Version < latestVersion })
	if err == nil && status.Version < latestVersion {
		err = fmt.Errorf("the replica with version %d has stopped answering, and %q has only version %d", latestVersion, status.Replica, status.Version)
	}
	target.index = c.endpointIndex.Load()
	return target, err
}
