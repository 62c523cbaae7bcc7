package historystore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/pebbleguard"
)

// These are times without a page.
const (
	// peerTimeout ends the wait for the peer that has sent the last page.
	peerTimeout = 10 * time.Second
	// After fetchTimeout the missing versions count as lost, although a silent peer may have them.
	fetchTimeout = 10 * time.Minute
)

var errFetching = errors.New("it is still being fetched from other replicas")

type fetchState struct {
	// peer has sent the last page. progressTime is when it did, or when the fetch began.
	peer         string
	progressTime time.Time
}

// fetchNextPage stores one page of the versions between the database and the tail. It reports whether no further page will come.
func (f *follower) fetchNextPage(ctx context.Context, capture Capture) (isFinished bool, err error) {
	d, startTime := f.database, time.Now()
	if f.fetch.progressTime.IsZero() {
		f.fetch.progressTime = startTime
		f.publishProgress(capture, errFetching)
	}
	request := &storedpb.HistoryPageRequest{
		AfterVersion: d.last.LastVersion, UntilVersion: capture.Operations.GetDiscardedVersion(),
		AnchorVersion: capture.Hashes.Version(), AnchorHash: uint64(capture.Hashes.GetLastHash()),
	}
	page, peer, mayRetry := f.requestPage(ctx, request)
	switch {
	case page == nil && (mayRetry || ctx.Err() != nil):
		return false, nil
	case page == nil:
		f.config.Logger.Warn("no replica has a part of the history", "first_version", request.AfterVersion+1, "last_version", request.UntilVersion)
		f.fetch = fetchState{}
		return true, nil
	case peer != f.fetch.peer && d.last.LastVersion < d.bounds.WindowStart: // The former peer's markers for its earlier pages are missing.
		return false, fmt.Errorf("%w: replica %q stopped sending its archive", pebbleguard.ErrInconsistent, f.fetch.peer)
	}
	if err := f.appendPage(capture, page); err != nil {
		return false, err
	}
	if page.LastVersion == request.UntilVersion {
		f.fetch = fetchState{}
		return true, nil
	}
	f.fetch = fetchState{peer, time.Now()}
	f.publishProgress(capture, errFetching)
	time.AfterFunc(time.Since(startTime), f.wakeFollower) // A fetch takes at most half of a core, of the disk and of the link.
	return false, nil
}

func (s *Store) wakeFollower() {
	select {
	case s.wakeups <- struct{}{}:
	default:
	}
}

// requestPage returns a nil page if no peer has sent one. mayRetry means that a silent peer may still have the versions.
func (f *follower) requestPage(ctx context.Context, request *storedpb.HistoryPageRequest) (page *storedpb.HistoryPage, peer string, mayRetry bool) {
	peers := f.config.ListPeers()
	if index := slices.Index(peers, f.fetch.peer); index > 0 {
		peers[0], peers[index] = peers[index], peers[0]
	}
	var incomplete *storedpb.HistoryPage // It has lost some of the versions, which another peer may have.
	var incompletePeer string
	for _, name := range peers {
		page = new(storedpb.HistoryPage)
		response, err := f.config.CallPeer(ctx, name, record.AppendMessage(nil, request))
		switch {
		case err != nil || decodePage(response, page) != nil || !page.IsIncomplete && !isValidPage(page, request):
			if mayRetry = true; name == f.fetch.peer && time.Since(f.fetch.progressTime) < peerTimeout {
				return nil, "", true // A change of the peer can restart the fetch.
			}
		case page.IsIncomplete:
		case name == f.fetch.peer || page.Bounds.GetDiscardedVersion() <= request.AfterVersion:
			return page, name, false
		case incomplete == nil || page.Bounds.GetDiscardedVersion() < incomplete.Bounds.GetDiscardedVersion():
			incomplete, incompletePeer = page, name
		}
	}
	if mayRetry && time.Since(f.fetch.progressTime) < fetchTimeout {
		return nil, "", true
	}
	return incomplete, incompletePeer, false
}

// These constructors fail only for invalid options.
var (
	pageEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	pageDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
)

func encodePage(page *storedpb.HistoryPage) []byte {
	return pageEncoder.EncodeAll(record.AppendMessage(nil, page), nil)
}

func decodePage(encoded []byte, page *storedpb.HistoryPage) error {
	message, err := pageDecoder.DecodeAll(encoded, nil)
	if err != nil {
		return err
	}
	return page.UnmarshalVT(message)
}

func isValidPage(page *storedpb.HistoryPage, request *storedpb.HistoryPageRequest) bool {
	return request.AfterVersion < page.LastVersion && page.LastVersion <= request.UntilVersion &&
		!slices.ContainsFunc(page.Fragments, func(fragment *storedpb.StoredFragment) bool {
			return fragment.Version <= request.AfterVersion || fragment.Version > page.LastVersion
		})
}

// ServePage answers the request of another replica's Store.
func (s *Store) ServePage(encoded []byte) ([]byte, error) {
	var request storedpb.HistoryPageRequest
	if err := request.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	capture := s.config.CaptureState(math.MaxUint64)
	if hashes := capture.Hashes; capture.Generation == 0 || request.AnchorVersion > hashes.Version() ||
		hashes.IsExpired(request.AnchorVersion) || uint64(hashes.GetHash(request.AnchorVersion)) != request.AnchorHash {
		return nil, fmt.Errorf("this replica does not confirm the hash of version %d", request.AnchorVersion)
	}
	if errors.Is(s.status.Load().err, errFetching) {
		return encodePage(&storedpb.HistoryPage{IsIncomplete: true}), nil
	}
	reader := s.NewReader(capture.Generation)
	reader.Require(request.UntilVersion)
	page := pageBuilder{HistoryPage: &storedpb.HistoryPage{Bounds: reader.GetBounds()}}
	isFull := false
	for fragment := range reader.iterateFragments(max(request.AfterVersion, page.Bounds.DiscardedVersion), request.UntilVersion+1, false) {
		if isFull = !page.addFragment(fragment); isFull {
			break
		}
	}
	if !isFull {
		page.LastVersion = request.UntilVersion
	}
	if until := request.UntilVersion; page.Bounds.WindowStart > until { // Later markers may cover the requested versions.
		page.Bounds = &storedpb.HistoryBounds{DiscardedVersion: until}
	}
	return encodePage(page.HistoryPage), reader.Close()
}
