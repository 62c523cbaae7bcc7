package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// minOtherServerCount is the number of new connections on which a client with one URL asks again, because the URL may
// name a load balancer.
const minOtherServerCount = 2

// callPreferringQuorum is call for the routes that a replica also answers without a quorum. It returns such a
// local response only after one attempt on every other replica has given no better one.
func callPreferringQuorum[Response any](ctx context.Context, c *Client, r request, isLocal func(Response) bool) (Response, error) {
	var response Response
	err := c.sendPreferringQuorum(r, func(r request) (bool, error) {
		next, err := call[Response](ctx, c, r)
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

// sendPreferringQuorum passes r to send, and after a local answer, one copy of r for each other server. Each call has its
// own order of servers, because concurrent calls move the client's current endpoint.
func (c *Client) sendPreferringQuorum(r request, send func(request) (isLocal bool, err error)) error {
	waitEnd := time.Now().Add(r.wait)
	r.target = &attemptTarget{}
	if isLocal, err := send(r); err != nil || !isLocal || c.config.DisableRetry {
		return err
	}
	c.selectNextReplica(r.target.index, r.target.httpClient)
	r.isSingleAttempt = true
	for _, index := range c.listOtherServers(r.target.index) {
		r.target = &attemptTarget{index: index, isPinned: true}
		r.setWait(time.Until(waitEnd))
		switch isLocal, err := send(r); {
		case HasStatus(err, http.StatusGone): // A restore has discarded what the local answer describes.
			return err
		case err != nil:
		case isLocal:
			c.selectNextReplica(index, r.target.httpClient)
		default:
			c.endpointIndex.Store(index)
			return nil
		}
	}
	return nil
}

// listOtherServers returns an endpoint's index for each server but the one of the endpoint with answeredIndex that has answered.
func (c *Client) listOtherServers(answeredIndex int64) (indexes []int64) {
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

func (c *Client) countServers() (serverCount int) {
	for _, endpoint := range c.endpoints {
		serverCount += endpoint.countServers()
	}
	return serverCount
}

// findLatestCluster returns the server with the highest version. After a restore, the URLs may also name replicas of the
// former cluster, which accept the same tokens and have lower versions.
func (c *Client) findLatestCluster(ctx context.Context) (*attemptTarget, error) {
	r := request{path: buildPath("status")}
	r.setParameter("local", "true")
	target := &attemptTarget{isPinned: true}
	var latestVersion uint64
	err := c.sendPreferringQuorum(r, func(r request) (bool, error) {
		status, err := call[Status](ctx, c, r)
		if status.Version > latestVersion {
			latestVersion, target.index = status.Version, r.target.index
		}
		return true, err
	})
	if err != nil {
		return nil, err
	}
	// That endpoint may have several servers.
	c.endpointIndex.Store(target.index)
	status, err := callPreferringQuorum(ctx, c, r, func(status Status) bool { return status.Version < latestVersion })
	if err == nil && status.Version < latestVersion {
		err = fmt.Errorf("the replica with version %d has stopped answering, and %q has only version %d", latestVersion, status.Replica, status.Version)
	}
	target.index = c.endpointIndex.Load()
	return target, err
}
