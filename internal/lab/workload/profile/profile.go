// Package profile generates the lab's workloads. Equal names and options give equal workloads.
//
// Every profile is the reference fabric or the region, under its load of changes and packets, plus its
// own tenants, changes and faults. The times of a profile's steps are shares of its duration.
package profile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/internal/lab/workload"
)

// Limits of Options.
const (
	maxScale       = 10
	minDuration    = time.Second
	maxDuration    = time.Hour
	maxChangeCount = 10_000_000
)

// Options are the parameters of a profile.
type Options struct {
	Scale      float64 // Multiplies sizes and rates.
	Seed       int64
	Duration   time.Duration // 0 selects the profile's default.
	ChangeRate float64       // Background changes per second, not scaled. 0 selects the profile's default.
	PacketRate float64       // Background packets per second, likewise.
	// OmitsHostChurn removes the host fault of every second, and keeps all other events.
	OmitsHostChurn bool
}

// A Profile is a named family of workloads.
type Profile struct {
	Name        string
	Description string

	durationSeconds int
	changeRate      float64 // At scale 1.
	generate        func(*generator)
}

// List returns all profiles.
func List() []Profile {
	return []Profile{
		{"reference", "2,000 hosts, 60,000 ports, 300 changes/s, a host fault every second", 60, 300, generateReference},
		{"region", "30,000 hosts in 3 zones, 1.2 million ports, 5,000 changes/s, two host faults a second", 300, regionChangeRate, generateRegion},
		{"region-scale-out", "the region's largest network gains 1,000 ports/s for 20 s", 40, regionChangeRate, generateRegionScaleOut},
		{"region-burst", "the region takes 20,000 changes/s for 10 s", 30, regionChangeRate, generateRegionBurst},
		{"region-zone-loss", "a zone and the leader are down for 3 minutes, while 100,000 ports move away", 220, regionChangeRate, generateRegionZoneLoss},
		{"region-cold-start", "all replicas and hosts restart, a tenth of the hosts with empty stores", 40, regionChangeRate, generateRegionColdStart},
		{"region-replica-faults", "a follower, the leader and a relay are paused, killed and cut off in turn", 185, regionChangeRate, generateRegionReplicaFaults},
		{"region-overload", "60,000 further changes/s for 30 s, from which the region must recover", 60, regionOverloadRate, generateRegionOverload},
		{"region-few-descriptors", "all hosts restart while the replicas have descriptors for only half of them", 60, regionChangeRate, generateRegionFewDescriptors},
		{"wide-network", "a network of 10,000 ports on nearly every host takes a tenth of the changes", 60, 270, generateWideNetwork},
		{"peering-hub", "changes to a network with 300 peers, and to those peers", 60, 270, generatePeeringHub},
		{"many-rules", "rule changes in networks of 5,000 and of 50 rules, each on 100 hosts", 60, 270, generateManyRules},
		{"public-ips", "reference with 60,000 public IPs and 4 gateways, where a tenth of the changes attach one", 60, 300, generatePublicIPs},
		{"noisy-tenants", "reference beside 20 tenants that send the most expensive API requests", 60, 300, generateNoisyTenants},
		{"large-applies", "reference beside a tenant that applies and prunes 5,000 rules every second", 60, 300, generateLargeApplies},
		{"slow-disks", "reference with 200 ms syncs on 2% of the hosts", 60, 300, generateSlowDisks},
		{"burst", "10,000 changes/s for 2 s from 300 tenants", 20, 300, generateBurst},
		{"sustained", "10,000 changes/s throughout", 20, 10_000, (*generator).addBackground},
		{"ordered-stream", "reference beside one tenant's 5,000 changes/s to a network of 15 ports", 20, 300, generateOrderedStream},
		{"leader-failover", "the leader is killed three times at 1,500 changes/s", 30, 1500, generateLeaderFailover},
		{"silent-failure", "a leader and a follower are paused and silently cut off at 1,500 changes/s", 30, 1500, generateSilentFailure},
		{"silent-failures", "the faults of silent-failure, one every 4.9 s", 198, 1500, generateSilentFailures},
		{"rolling-restart", "each replica in turn gets SIGTERM and restarts at 1,500 changes/s", 20, 1500, generateRollingRestart},
		{"rejoin-some", "300 switches are cut off for 10 s and return at once", 25, 300, generateRejoinSome},
		{"rejoin-all", "all switches are cut off for 10 s and return at once", 25, 300, generateRejoinAll},
		{"controller-restart", "all replicas are killed and restarted", 25, 300, generateControllerRestart},
		{"snapshot-restart", "all replicas restart just before a snapshot, at 1,500 changes/s", 45, 1500, generateSnapshotRestart},
		{"long-log-restart", "snapshot-restart after a million changes", 90, 1500, generateLongLogRestart},
		{"overload", "600 clients offer 40,000 changes/s", 600, 40_000, generateOverload},
		{"soak", "reference beside 15,000 changes/s, over 5 million in all", 345, 300, generateSoak},
		{"ceiling", "reference at five times its size and change rate", 60, 1500, generateCeiling},
		{"reconnect-storm", "300 switches return after 60 s, and the leader dies during their resync", 75, 300, generateReconnectStorm},
		{"miss-storm", "a rack restarts into 50,000 new flows/s", 30, 300, generateMissStorm},
		{"stale-cache", "a revocation of 100,000 established flows on one switch", 20, 300, generateStaleCache},
		{"atomicity", "transactions alternate between policies whose mixes have another verdict", 20, 300, generateAtomicity},
		{"reuse", "an address, a group member's IP and a tenant name pass to new owners", 20, 300, generateReuse},
		{"routes", "routes and virtual IPs change while their ports move, are replaced and are cut off", 20, 300, generateRoutes},
		{"suspensions", "routes, while tenants and ports with routes, virtual IPs and public IPs are suspended and resumed", 20, 300, generateSuspensions},
		{"address-handover", "public addresses pass between tenants while their hosts and gateways are cut off", 30, 300, generateAddressHandover},
		{"partitions", "replicas are isolated, paused and killed during revocations", 60, 300, generatePartitions},
		{"disks", "replicas and switches return with empty, old, damaged and full disks", 60, 300, generateDisks},
		{"random-faults", "a random schedule of all fault types", 10, 300, generateRandomFaults},
	}
}

// Generate returns the workload of the named profile.
func Generate(name string, options Options) (*workload.Workload, error) {
	profile, err := findProfile(name)
	if err != nil {
		return nil, err
	}
	options.Duration = cmp.Or(options.Duration, time.Duration(profile.durationSeconds)*time.Second)
	options.ChangeRate = cmp.Or(options.ChangeRate, max(profile.changeRate*options.Scale, minChangeRate))
	if err := options.validate(); err != nil {
		return nil, err
	}
	g := newGenerator(options)
	profile.generate(g)
	sortEvents(g.Events)
	if err := cmp.Or(g.err, g.Validate()); err != nil {
		return nil, fmt.Errorf("generate profile %q: %w", name, err)
	}
	return g.Workload, nil
}

// sortEvents is a stable sort by time. Most of events is a sorted prefix, and an event is too large to move more than once.
func sortEvents(events []workload.Event) {
	prefixLength := min(1, len(events))
	for prefixLength < len(events) && events[prefixLength-1].At <= events[prefixLength].At {
		prefixLength++
	}
	rest := slices.Clone(events[prefixLength:])
	slices.SortStableFunc(rest, func(a, b workload.Event) int { return cmp.Compare(a.At, b.At) })
	for index := len(events) - 1; len(rest) > 0; index-- {
		if prefixLength > 0 && events[prefixLength-1].At > rest[len(rest)-1].At {
			prefixLength--
			events[index] = events[prefixLength]
		} else {
			events[index], rest = rest[len(rest)-1], rest[:len(rest)-1]
		}
	}
}

func findProfile(name string) (Profile, error) {
	var names []string
	for _, profile := range List() {
		if profile.Name == name {
			return profile, nil
		}
		names = append(names, profile.Name)
	}
	return Profile{}, fmt.Errorf("unknown profile %q, expected one of %s", name, strings.Join(names, ", "))
}

func (o Options) validate() error {
	// Both conditions are false for NaN.
	isScaleValid := o.Scale > 0 && o.Scale <= maxScale
	isRateValid := o.ChangeRate > 0 && o.ChangeRate*o.Duration.Seconds() <= maxChangeCount
	switch {
	case !isScaleValid:
		return fmt.Errorf("scale=%v, expected above 0 and at most %d", o.Scale, maxScale)
	case o.Duration < minDuration || o.Duration > maxDuration:
		return fmt.Errorf("duration=%v, expected %v to %v", o.Duration, minDuration, maxDuration)
	case !isRateValid:
		return fmt.Errorf("change rate=%v, expected above 0 and at most %d changes in %v", o.ChangeRate, maxChangeCount, o.Duration)
	}
	return nil
}
