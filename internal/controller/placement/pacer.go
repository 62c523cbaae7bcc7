package placement

import "time"

const (
	// maxRedirectCount bounds the redirects of one interval, and those that are pending while none completes.
	maxRedirectCount = 128
	// maxReturnCount replaces the first bound for displaced switches, while no replica's delivery delay exceeds maxReturnDelay.
	// The next fault moves fewer switches once they have returned.
	maxReturnCount = 2 * maxRedirectCount
	maxReturnDelay = 250 * time.Millisecond
	// A redirect is pending for at most redirectTimeout. Its switch is asked again after retryInterval, at the earliest.
	redirectTimeout = 5 * time.Second
	retryInterval   = time.Minute
	// A lag within redirectTimeout of a redirect doubles the wait after each lag, from minLagBackoff to maxLagBackoff.
	minLagBackoff = 3 * time.Second
	maxLagBackoff = 96 * time.Second
)

// A pacer limits the rate of redirects.
type pacer[S Stream] struct {
	// redirectTimes has the open streams that were asked to move.
	redirectTimes map[S]time.Time
	pendingCount  int
	planned       map[string][]S // The redirects of the current interval, by the address of their target.

	updateTime, lagTime time.Time
	// lastRedirectTime is zero once it has raised lagBackoff.
	lastRedirectTime time.Time
	lagBackoff       time.Duration
}

// updateQuota returns how many streams may be redirected in this interval. A switch that ignores its redirect stays pending, so
// the completed ones raise the quota too.
func (p *pacer[S]) updateQuota(now time.Time, isOverloaded bool) int {
	completedCount := 0
	p.updateTime, p.pendingCount = now, 0
	for stream, redirectTime := range p.redirectTimes {
		isPending := now.Sub(redirectTime) <= redirectTimeout
		if stream.IsClosed() {
			delete(p.redirectTimes, stream)
		}
		if isPending && stream.IsClosed() {
			completedCount++
		} else if isPending {
			p.pendingCount++
		}
	}
	if isOverloaded {
		if now.Sub(p.lastRedirectTime) <= redirectTimeout {
			p.lagBackoff, p.lastRedirectTime = min(max(2*p.lagBackoff, minLagBackoff), maxLagBackoff), time.Time{}
		}
		p.lagTime = now
	} else if now.Sub(p.lagTime) > 2*maxLagBackoff {
		p.lagBackoff = 0
	}
	if now.Sub(p.lagTime) <= p.lagBackoff {
		return 0
	}
	return min(max(maxRedirectCount-p.pendingCount, 2*completedCount), maxReturnCount)
}

func (p *pacer[S]) wasRedirected(stream S) bool { return !p.redirectTimes[stream].IsZero() }

func (p *pacer[S]) mayRedirect(stream S) bool {
	return p.updateTime.Sub(p.redirectTimes[stream]) >= retryInterval
}

// mayRepeatFirstRedirect reports whether a redirect right after the Hello has timed out. A switch that still dials the target ignores it.
func (p *pacer[S]) mayRepeatFirstRedirect(stream S) bool {
	_, helloTime := stream.GetOrigin()
	redirectTime := p.redirectTimes[stream]
	return redirectTime.Sub(helloTime) < redirectTimeout && p.updateTime.Sub(redirectTime) > redirectTimeout
}

func (p *pacer[S]) addRedirect(now time.Time, stream S, address string) {
	if p.redirectTimes == nil {
		p.redirectTimes = map[S]time.Time{}
	}
	if p.planned == nil {
		p.planned = map[string][]S{}
	}
	p.redirectTimes[stream], p.lastRedirectTime = now, now
	p.planned[address] = append(p.planned[address], stream)
}
