package checker

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
)

// fencedBindings recognizes the rejections that a fence requires. A workload cannot predict them, because its changes
// and its fences have no order.
type fencedBindings struct {
	fenceChanges []history.Transaction // Fences and their ends, in the order of sending.
	absentPorts  map[[2]string]bool    // By tenant and name.
}

func newFencedBindings(transactions []history.Transaction) *fencedBindings {
	b := &fencedBindings{absentPorts: map[[2]string]bool{}}
	for _, transaction := range transactions {
		if len(transaction.Operations) != 1 || getLastAttempt(&transaction).Outcome != history.OutcomeCommitted {
			continue
		}
		if kind := transaction.Operations[0].Type; kind == client.OperationHostFence || kind == client.OperationHostUnfence {
			b.fenceChanges = append(b.fenceChanges, transaction)
		}
	}
	slices.SortFunc(b.fenceChanges, func(a, b history.Transaction) int { return a.EventIndex - b.EventIndex })
	return b
}

// mayBeFenced reports whether host can have been fenced at some time within interval.
func (b *fencedBindings) mayBeFenced(host string, interval history.Interval) (isFenced bool) {
	for _, change := range b.fenceChanges {
		switch operation := change.Operations[0]; {
		case operation.Name != host:
		case operation.Type == client.OperationHostFence && change.Attempts[0].Start <= interval.End:
			isFenced = true
		case operation.Type == client.OperationHostUnfence && getLastAttempt(&change).End < interval.Start:
			isFenced = false
		}
	}
	return isFenced
}

// acceptRejection reports whether transaction got 409 for a binding to a fenced host, or 404 for a port whose creation
// got that 409. Calls follow the order of the workload.
func (b *fencedBindings) acceptRejection(transaction *history.Transaction) bool {
	last := getLastAttempt(transaction)
	if last.Outcome != history.OutcomeRejected || len(transaction.Operations) != 1 {
		return false
	}
	isRefusedHost := func(host string) bool {
		return last.Status == http.StatusConflict && strings.Contains(last.Error, fmt.Sprintf("host %q is fenced", host)) &&
			b.mayBeFenced(host, history.Interval{Start: transaction.Attempts[0].Start, End: last.End})
	}
	switch operation := transaction.Operations[0]; operation.Type {
	case client.OperationPortCreate:
		isRefused := isRefusedHost(operation.Port.Host)
		b.absentPorts[[2]string{operation.Tenant, operation.Port.Name}] = isRefused
		return isRefused
	case client.OperationPortMove, client.OperationPortRegroup, client.OperationPortDelete:
		return isRefusedHost(operation.Host) || last.Status == http.StatusNotFound && b.absentPorts[[2]string{operation.Tenant, operation.Name}]
	default:
		return false
	}
}
