package diagnostics

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// maxSurveyConcurrency bounds the requests of one survey that a replica has in flight, and so its load between two deltas.
	maxSurveyConcurrency = 128
	// surveyTransferTime is what the call to another replica may add to a survey's timeout.
	surveyTransferTime = 250 * time.Millisecond
)

// A Surveyor sends one kind of request to many switches, with one call to each replica that holds their streams.
type Surveyor struct{ replica *replica.Replica }

// NewSurveyor registers a handler with the transport of source, which must not be running yet.
func NewSurveyor(source *replica.Replica) *Surveyor {
	s := &Surveyor{source}
	source.Transport().HandleCall(transport.KindSurvey, func(ctx context.Context, _ string, encoded []byte) ([]byte, error) {
		request := new(protocol.SurveyRequest)
		if err := request.UnmarshalVT(encoded); err != nil {
			return nil, err
		}
		if len(request.SubjectIds) != len(request.HostIds) {
			return nil, fmt.Errorf("survey has %d subject_ids, expected %d", len(request.SubjectIds), len(request.HostIds))
		}
		return s.queryLocalSwitches(ctx, request).MarshalVT()
	})
	return s
}

// A Survey is a request for each of HostIDs.
type Survey struct {
	Kind    protocol.DiagnosticKind
	HostIDs []uint64
	// GetSubjectID returns that field of a host's request.
	GetSubjectID func(hostID uint64) uint64
	Timeout      time.Duration
}

// QuerySwitches returns the response bodies by host id. It omits the switches that are not connected, are late or fail.
func (s *Surveyor) QuerySwitches(ctx context.Context, survey Survey) map[uint64][]byte {
	requests, getStream := map[string]*protocol.SurveyRequest{}, s.replica.Tracker().NewStreamLookup(len(survey.HostIDs))
	for _, hostID := range survey.HostIDs {
		if stream, replicaName := getStream(hostID); stream.IsConnected() {
			if requests[replicaName] == nil {
				requests[replicaName] = &protocol.SurveyRequest{Kind: int32(survey.Kind), TimeoutMilliseconds: uint32(survey.Timeout.Milliseconds())}
			}
			request := requests[replicaName]
			request.HostIds, request.SubjectIds = append(request.HostIds, hostID), append(request.SubjectIds, survey.GetSubjectID(hostID))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, survey.Timeout+surveyTransferTime)
	defer cancel()
	responses, bodies := make(chan *protocol.SurveyResponse, len(requests)), make(map[uint64][]byte, len(survey.HostIDs))
	for replicaName, request := range requests {
		go func() { responses <- s.queryThroughReplica(ctx, replicaName, request) }()
	}
	for range requests {
		response := <-responses
		for index, hostID := range response.GetHostIds() {
			bodies[hostID] = response.Bodies[index]
		}
	}
	return bodies
}

// queryThroughReplica returns nil if the call fails.
func (s *Surveyor) queryThroughReplica(ctx context.Context, replicaName string, request *protocol.SurveyRequest) *protocol.SurveyResponse {
	if replicaName == enforcement.LocalReplica {
		return s.queryLocalSwitches(ctx, request)
	}
	encoded, err := request.MarshalVT()
	if err == nil {
		encoded, err = s.replica.Transport().Call(ctx, replicaName, transport.KindSurvey, encoded)
	}
	response := new(protocol.SurveyResponse)
	if err != nil || response.UnmarshalVT(encoded) != nil || len(response.Bodies) != len(response.HostIds) {
		return nil
	}
	return response
}

func (s *Surveyor) queryLocalSwitches(ctx context.Context, request *protocol.SurveyRequest) *protocol.SurveyResponse {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(request.TimeoutMilliseconds)*time.Millisecond)
	defer cancel()
	var mutex sync.Mutex
	var queries errgroup.Group
	queries.SetLimit(maxSurveyConcurrency)
	answers := new(protocol.SurveyResponse)
	for index, hostID := range request.HostIds {
		if ctx.Err() != nil {
			break
		}
		queries.Go(func() error {
			query := &protocol.DiagnosticRequest{Kind: protocol.DiagnosticKind(request.Kind), SubjectId: request.SubjectIds[index]}
			if response, err := s.replica.QueryThroughReplica(ctx, enforcement.LocalReplica, hostID, query); err == nil && response.Error == "" {
				mutex.Lock()
				defer mutex.Unlock()
				answers.HostIds, answers.Bodies = append(answers.HostIds, hostID), append(answers.Bodies, response.Body)
			}
			return nil
		})
	}
	_ = queries.Wait() // No query returns an error.
	return answers
}
