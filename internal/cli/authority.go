package cli

import (
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/wire/pki"
)

const authorityPollInterval = 250 * time.Millisecond

var authorityTable = table[client.AuthorityCertificate]{"ROLE SUBJECT EXPIRES_AT SHA256", func(authority client.AuthorityCertificate) []any {
	return []any{authority.Role, authority.Subject, authority.ExpiresAt, authority.SHA256}
}}

// nextAuthoritySteps has the advice for each phase that a rotation must leave.
var nextAuthoritySteps = map[string]string{
	client.AuthorityPrepared: "give every API client the output of `fabricctl ca export` as its CA file, and run `fabricctl ca reissue`",
	client.AuthorityReissued: "once every API client has the output of `fabricctl ca export`, run `fabricctl ca retire`",
}

func (a *application) newAuthorityCommand() *cobra.Command {
	status := a.newCommand("status", "Show the CA, and the nodes that have not acknowledged the latest step", func(i *invocation) error {
		status, err := i.client.GetAuthority(i.ctx)
		if err != nil {
			return err
		}
		return i.reportAuthority(status)
	})
	addAuthorityWaitFlag(status)
	export := newReadCommand(a, "export", "Print the CA file for API clients; during a rotation it has both CAs",
		readCluster((*client.Client).GetAuthority), func(i *invocation, status client.AuthorityStatus) { fmt.Fprint(i.output, status.Certificates) })

	prepareStep, retireStep, directory := &client.AuthorityStep{Phase: client.AuthorityPrepared}, &client.AuthorityStep{Phase: client.AuthoritySteady}, ""
	prepare := a.newAuthorityStepCommand("prepare", "Step 1 of a rotation: create the next CA, and make the replicas trust it", prepareStep,
		func(*invocation, client.AuthorityStatus) error { return loadNextAuthority(prepareStep, directory) })
	prepare.Flags().StringVar(&directory, "authority-directory", "", "`directory` with the ca.pem and ca-key.pem of your own next CA")
	reissue := a.newAuthorityStepCommand("reissue", "Step 2: give every node a certificate of the new CA",
		&client.AuthorityStep{Phase: client.AuthorityReissued}, func(*invocation, client.AuthorityStatus) error { return nil })
	retire := a.newAuthorityStepCommand("retire", "Step 3: make every node refuse the former CA", retireStep, (*invocation).checkOwnAuthorityFile)
	retire.Flags().BoolVar(&retireStep.AbandonHosts, "abandon-hosts", false, "do not require the pending hosts, which then have to enroll again")
	return newParentCommand("ca", "Show and rotate the cluster's certificate authority", status, export, prepare, reissue, retire)
}

func addAuthorityWaitFlag(command *cobra.Command) {
	addWaitFlag(command)
	command.Flag("wait").Usage = "wait until every node has acknowledged the step; without a duration, up to --timeout"
}

// newAuthorityStepCommand returns a command that only reports a phase that is already reached, so that a script can repeat it.
func (a *application) newAuthorityStepCommand(
	use, short string, step *client.AuthorityStep, completeStep func(*invocation, client.AuthorityStatus) error,
) *cobra.Command {
	command := a.newCommand(use, short, func(i *invocation) error {
		status, err := i.client.GetAuthority(i.ctx)
		if err == nil {
			err = completeStep(i, status)
		}
		if err == nil && (status.Phase != step.Phase || status.Step == 0 || step.Certificate != "") {
			step.ExpectedStep = status.Step
			if status, err = i.client.AdvanceAuthority(i.ctx, *step); err == nil {
				i.recordCommit(fmt.Sprintf("step %d of the CA", status.Step))
			}
		}
		if err != nil {
			return err
		}
		return i.reportAuthority(status)
	})
	addAuthorityWaitFlag(command)
	return command
}

// loadNextAuthority ignores an empty directory.
func loadNextAuthority(step *client.AuthorityStep, directory string) error {
	if directory == "" {
		return nil
	}
	next, err := pki.LoadAuthority(directory)
	if err == nil {
		step.Certificate, step.Key = string(next.CertificatePEM()), string(next.KeyPEM())
	}
	return err
}

// checkOwnAuthorityFile keeps a retirement from cutting off the operator. A file without the former CA is that of a proxy.
func (i *invocation) checkOwnAuthorityFile(status client.AuthorityStatus) error {
	path, _ := i.flags.GetString("ca-file")
	content, _ := os.ReadFile(path) // The client has read it, unless it uses the system's CAs.
	var fingerprints []string
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		fingerprints = append(fingerprints, fmt.Sprintf("%x", sha256.Sum256(block.Bytes)))
	}
	if status.Phase == client.AuthorityReissued && !slices.Contains(fingerprints, status.Authorities[0].SHA256) &&
		slices.Contains(fingerprints, status.Authorities[1].SHA256) {
		return fmt.Errorf("%s lacks the new CA, so this client could not connect afterwards: first give every API client the output of "+
			"`fabricctl ca export`", path)
	}
	return nil
}

// reportAuthority returns an error if a wait ends with pending nodes.
func (i *invocation) reportAuthority(status client.AuthorityStatus) (err error) {
	countPending := func() int { return len(status.PendingReplicas) + status.PendingHostCount }
	wait := i.getWaitDuration()
	for deadline := time.Now().Add(wait); countPending() > 0 && time.Now().Before(deadline); {
		time.Sleep(authorityPollInterval)
		step := status.Step
		if status, err = i.client.GetAuthority(i.ctx); err != nil {
			return fmt.Errorf("step %d of the CA is committed, but its wait ended: %w", step, err)
		}
	}
	if err := i.printResult(status, func() { i.printAuthority(status) }); err != nil || wait == 0 || countPending() == 0 {
		return err
	}
	return exitError{fmt.Errorf("step %d of the CA is committed, pending nodes: %d", status.Step, countPending()), exitCodePending}
}

func (i *invocation) printAuthority(status client.AuthorityStatus) {
	i.printLine("phase %s, step %d, pending replicas: %d, pending hosts: %d", status.Phase, status.Step, len(status.PendingReplicas), status.PendingHostCount)
	authorityTable.printRows(i, status.Authorities...)
	for _, node := range status.PendingReplicas {
		i.printLine("pending replica %s: %s", node.Name, node.Reason)
	}
	for _, node := range status.PendingHosts {
		i.printLine("pending host %s: %s", node.Name, node.Reason)
	}
	if advice := nextAuthoritySteps[status.Phase]; advice != "" {
		i.printLine("next: %s", advice)
	}
}
