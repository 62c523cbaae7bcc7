package idempotency

import (
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// EncodeOptionalRejection returns nil for nil, and otherwise an encoded storedpb.Rejection.
func EncodeOptionalRejection(e *syntax.Error) []byte {
	if e == nil {
		return nil
	}
	return record.AppendMessage(nil, newRejectionMessage(e))
}

// DecodeOptionalRejection is the inverse of EncodeOptionalRejection.
func DecodeOptionalRejection(encoded []byte) (rejection *syntax.Error, err error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	message, err := record.DecodeMessage[storedpb.Rejection](encoded)
	if err != nil {
		return nil, err
	}
	return newStoredRejection(message), nil
}

func newRejectionMessage(e *syntax.Error) *storedpb.Rejection {
	return &storedpb.Rejection{
		Code: string(e.Code), Message: e.Message, OperationIndex: int32(e.OperationIndex),
		Field: e.Field, ConflictsWith: e.ConflictsWith,
	}
}

func newStoredRejection(m *storedpb.Rejection) *syntax.Error {
	return &syntax.Error{
		Code: syntax.ErrorCode(m.Code), Message: m.Message, OperationIndex: int(m.OperationIndex),
		Field: m.Field, ConflictsWith: m.ConflictsWith,
	}
}
