package api

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
)

type (
	connectionKey struct{}
	acceptTimeKey struct{}
)

// LimitConnections makes every connection of a TLS server a member of pool.
func LimitConnections(server *http.Server, pool *admission.ConnectionPool) {
	var connections sync.Map // From net.Conn to *admission.Connection.
	server.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		// Closing the TLS layer would block while the client does not read.
		connection := pool.Add(socket.(*tls.Conn).NetConn())
		connections.Store(socket, connection)
		return context.WithValue(context.WithValue(ctx, acceptTimeKey{}, time.Now()), connectionKey{}, connection)
	}
	server.ConnState = func(socket net.Conn, state http.ConnState) {
		stored, exists := connections.Load(socket)
		if !exists {
			return
		}
		connection := stored.(*admission.Connection)
		if state == http.StateClosed || state == http.StateHijacked {
			connections.Delete(socket)
			connection.Remove()
		} else {
			connection.SetIdle(state == http.StateIdle)
		}
	}
}

// claimConnection attributes r's connection to its actor. All administrator tokens count as one.
func (r *request) claimConnection() {
	if connection, isLimited := r.Context().Value(connectionKey{}).(*admission.Connection); isLimited {
		owner := r.getOwnerID()
		if r.actor.Role == client.RoleAdministrator {
			owner = admission.OwnerOperators
		}
		connection.SetOwner(owner)
	}
}

func (r *request) closeConnection() {
	if connection, isLimited := r.Context().Value(connectionKey{}).(*admission.Connection); isLimited {
		connection.CloseSocket()
	}
}

// checkRequestAge refuses a write that may have waited in its connection during a stall of the replica. Its client has then
// repeated it elsewhere, and its idempotency key may have expired.
func (s *server) checkRequestAge(r *request) error {
	acceptTime, isKnown := r.Context().Value(acceptTimeKey{}).(time.Time)
	if !isKnown || acceptTime.After(s.Replica.DetectStall()) {
		return nil
	}
	r.writer.Header().Set("Connection", "close")
	return newRefusal(errors.New("the replica has stalled since it accepted the connection"))
}
