package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

// The replica has no descriptor for a stream. A proof of a later entry is what a rollback of its disk leaves behind.
func TestRefusedSwitchKeepsARolledBackReplicaFromLeading(t *testing.T) {
	for name, test := range map[string]struct {
		offset         consensus.Position
		isForged       bool
		expectedLeader bool
	}{
		"stored entry": {expectedLeader: true},
		"lost entry":   {offset: consensus.Position{Index: 5}},
		"forged":       {offset: consensus.Position{Index: 5}, isForged: true, expectedLeader: true},
		"later epoch":  {offset: consensus.Position{Epoch: 1}, expectedLeader: true},
	} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			c := startCluster(t, 1, nil)
			c.commit(listTopology()...)
			status := c.replicas[0].Consensus().GetStatus()
			position := consensus.Position{Epoch: test.offset.Epoch, Term: status.Term, Index: status.CommitIndex + test.offset.Index}
			request := &protocol.AdmissionRequest{CommitProof: c.replicas[0].EncodeCommitProof(replica.CommitProofClaim{Position: position})}
			if test.isForged {
				request.CommitProof[len(request.CommitProof)-1] ^= 1
			}
			c.stops[0]()
			c.getDescriptorLimit = func() int { return 2 }
			c.startReplica(0)

			socket, err := testutil.GetNetwork(t).Dial(t.Context(), c.members[0].SwitchAddress, tcp.DialOptions{})
			require.NoError(t, err)
			defer socket.Close()
			config := protocoltest.IssueCredentials(t, c.authority, pki.Identity{Role: pki.RoleHost, Name: "h0", ID: 1}).NewClientConfig()
			err = protocol.NewClient(socket, config).CompleteHandshake(request, func(*protocol.AdmissionStatus) error { return nil })
			_, isRefused := errors.AsType[*protocol.RefusalError](err)
			require.True(t, isRefused, "%v", err)
			time.Sleep(20 * time.Second)
			require.Equal(t, test.expectedLeader, c.replicas[0].IsLeader())
		})
	}
}
